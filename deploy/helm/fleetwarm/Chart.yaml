apiVersion: v2
name: fleetwarm
description: A shared cache of compiled code for Java services
version: 0.7.0
appVersion: 0.7.0
