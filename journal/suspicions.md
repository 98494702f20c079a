# Suspicions

A review of commit b254e36 listed things that it had read in the code but not reproduced, and the documents admitted some limits that had no test.
Each has a line here that says what became of it. One that reproduced is a bug, and has a file of its own.

## The agent

## The proxy

## The sandbox

## Real servers

## Admission and the network

## The committee

## The ledger

## The simulator

## Storage

## Seen from outside

## Operators' commands

## Limits that the documents admitted
