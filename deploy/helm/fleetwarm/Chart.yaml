apiVersion: v2
name: fleetwarm
description: A shared cache of compiled code for Java services
version: 0.1.0
appVersion: 0.1.0
