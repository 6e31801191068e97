# Pacing publishes

Nodes slow the publishers while feeds are late.
