# A review of full profiles and of handing over small shares

By a model that wrote neither change. It read the code, and ran nothing against it. No fault test was changed. It found no wrong answer, leak or hang, and these three things:

- `FullProfiles` also keeps the reports of loops from the VM. So a long loop in a method with a full profile cannot enter C2's code while 16 compiles or more wait.
- A library's method that has a million calls during the boot keeps the boot's profile, and heirs hand that on.
- `Results` takes a method for a gain if its caller has inlined it since it was handed over, as it then has no samples. So `handovers_in_vain` counts too few.
