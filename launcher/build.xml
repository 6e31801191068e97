<?xml version="1.0" encoding="UTF-8"?>
<!-- Compiles the launcher into target/files. -Dcc=COMMAND names another compiler. -->
<project default="compile" xmlns:if="ant:if" xmlns:unless="ant:unless">
  <property name="cc" value="cc"/>
  <property name="files" location="target/files"/>

  <presetdef name="cc">
    <apply executable="${cc}" parallel="true" failonerror="true">
      <arg line="-std=gnu11 -D_GNU_SOURCE -O2 -s -Wall -Wextra -Wshadow"/>
      <arg unless:set="quick" value="-Werror"/>
    </apply>
  </presetdef>

  <target name="probe">
    <delete dir="${files}"/>
    <mkdir dir="${files}/lib"/>
    <exec executable="${cc}" os="Linux" inputstring="int main(void) { return 0; }" failifexecutionfails="false" resultproperty="probe.status" outputproperty="probe.output">
      <arg line="-static -x c - -o"/>
      <arg file="target/probe"/>
    </exec>
    <condition property="can.compile">
      <equals arg1="${probe.status}" arg2="0"/>
    </condition>
    <echo unless:set="can.compile" level="error" message="The launcher was skipped, so 'fleetwarm java' will run plain java. It needs Linux, and a C compiler that can link statically."/>
  </target>

  <target name="compile" depends="probe" if="can.compile">
    <cc>
      <arg line="-static -o"/>
      <arg file="${files}/fleetwarm"/>
      <sort>
        <fileset dir="src/main/c" includes="*.c"/>
      </sort>
    </cc>
    <copy file="${files}/fleetwarm" tofile="${files}/bin/java"/>
    <!-- It may call only what every C library has. -->
    <cc>
      <arg line="-shared -fPIC -nostdlib -fno-stack-protector -U_FORTIFY_SOURCE -Wl,-z,initfirst -o"/>
      <arg file="${files}/lib/libfleetwarm.so"/>
      <fileset dir="src/main/c/preload" includes="*.c"/>
    </cc>
  </target>
</project>
