# Proof of possession for a new validator

## Problem

`create-validator` accepted any public key. The manual tells an operator to start the node before staking, and the key is in the pending transaction,
so others can register it first. They then own the validator for good, set its commission, and earn from the holder's votes. Signatures are
not aggregated, so there is no rogue-key attack, and no funds of the holder were at risk.

## Options

| Option | Verdict |
|---|---|
| The replicas sign the proof on request | Not built. A new message in the signer's protocol, and a stolen node credential could name any owner |
| A validator is inactive until its first custody claim | Not built. The holder's own signer would make that claim for the squatter |
| **The admin home signs the owner's address** | Chosen. It already holds the encrypted keys |

The sign bytes start with a zero byte, which those of a vote never do. They name no chain: a copied proof helps only the same owner.
The check is the last of the staking rules, so a bad proof pays its fee. Genesis validators have no proof, and the manual says to check the file.
