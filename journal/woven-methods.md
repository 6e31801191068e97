# Sharing code beside a tracing agent

**Problem.** Spring Boot beside Datadog's agent 1.68.1 stayed at 80 to 81% of plain `java`, in four pairs. Its seeder refused 1,430 compiles as `generated`.
