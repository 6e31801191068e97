<?xml version="1.0" encoding="UTF-8"?>
<!-- Lays out the product in target/fleetwarm. The lab is built after that, since its tests run the
     product, and the demo is part of the archive. So the lab calls the last two targets. -->
<project>
  <property name="programs" value="fleetwarm,bin/java,lib/portable/**,lib/hotspot/heap.so*"/>

  <macrodef name="note-length">
    <attribute name="file"/>
    <sequential>
      <length property="bytes.@{file}">
        <fileset dir="${fleetwarm.home}" includes="@{file}"/>
      </length>
      <echo file="${fleetwarm.home}/lib/hotspot/lengths" append="true" message="${bytes.@{file}} @{file}${line.separator}"/>
    </sequential>
  </macrodef>

  <target name="product">
    <!-- Deleted, not overwritten: running processes keep the files that they opened. -->
    <delete includeemptydirs="true" quiet="true">
      <fileset dir="${fleetwarm.home}" excludes="class-data/**"/>
    </delete>
    <copy todir="${fleetwarm.home}/lib/portable" encoding="UTF-8">
      <fileset dir="${fleetwarm.root}" includes="fleetwarm,bin/java"/>
      <filterchain>
        <replacestring from="#!/bin/bash -p" to="#!/bin/sh"/>
      </filterchain>
    </copy>
    <copy todir="${fleetwarm.home}">
      <fileset dir="${fleetwarm.root}" includes="conf/**,deploy/**,docs/**,licenses/**,*.md"/>
      <fileset dir="${fleetwarm.home}/lib/portable"/>
    </copy>
    <!-- The compiled launcher, if there is one, takes the place of those scripts. -->
    <copy todir="${fleetwarm.home}" overwrite="true">
      <fileset dir="${fleetwarm.root}/launcher/target/files"/>
    </copy>
    <copy file="${fleetwarm.root}/app/target/instance.jar" todir="${fleetwarm.home}/lib"/>
    <copy todir="${fleetwarm.home}/lib/hotspot">
      <fileset dir="${fleetwarm.root}/hotspot/target/lib" erroronmissingdir="false"/>
    </copy>
    <chmod dir="${fleetwarm.home}" includes="${programs}" perm="755"/>
    <echo file="${fleetwarm.home}/conf/version" message="fleetwarm ${project.version}${line.separator}"/>
    <!-- By these the launcher knows a copy that was cut short, which would stop the JVM. -->
    <note-length file="lib/hotspot/heap.so"/>
    <note-length file="lib/hotspot/heap.so.21"/>
    <note-length file="lib/hotspot/start.so"/>
    <note-length file="conf/commands"/>
    <echo file="${fleetwarm.home}/lib/hotspot/lengths" append="true" message="end${line.separator}"/>
    <checksum algorithm="SHA-256" totalproperty="instance.id" todir="${project.build.directory}/checksums" forceoverwrite="true">
      <fileset dir="${fleetwarm.home}" includes="lib/instance.jar,conf/instance.options"/>
    </checksum>
    <echo file="${fleetwarm.home}/lib/instance.id" message="${instance.id}${line.separator}"/>
    <exec executable="${fleetwarm.home}/fleetwarm" inputstring="">
      <arg value="prepare"/>
    </exec>
  </target>

  <!-- Those of the calling module. -->
  <target name="libraries">
    <copy todir="${fleetwarm.home}/lib/tools" flatten="true">
      <restrict>
        <path refid="maven.runtime.classpath"/>
        <name name="*.jar"/>
      </restrict>
    </copy>
  </target>

  <target name="lay-out" depends="product,libraries"/>

  <!-- The stamp tells a checkout's launcher when the last whole build began. -->
  <target name="add-last-module" depends="libraries">
    <copy file="${module.jar}" todir="${fleetwarm.home}/lib/tools"/>
    <touch file="${fleetwarm.home}/lib/built" datetime="${began}" pattern="${maven.build.timestamp.format}"/>
  </target>

  <target name="archive">
    <tar destfile="${fleetwarm.distribution}" compression="gzip" longfile="posix">
      <tarfileset dir="${fleetwarm.home}" prefix="fleetwarm-${project.version}" includes="${programs}" filemode="755"/>
      <tarfileset dir="${fleetwarm.home}" prefix="fleetwarm-${project.version}" excludes="${programs},class-data/**,lib/built"/>
    </tar>
  </target>
</project>
