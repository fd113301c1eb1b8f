# Renaming a volume

**Problem.** The usual use is a swap: `vm1` becomes `vm1-old`, and a restored volume becomes `vm1`. A gateway that is cut off from the config
service serves names from its cache for an hour, and trusts a name as long as that volume's chain answers. That holds for a deletion, whose chain stops, but
not for a rename. The next client of `vm1` on that gateway would write to the old volume.

| Option | Result |
|---|---|
| Never reuse a former name | Safe, but prevents the swap. |
| Have the chain confirm the name in each handshake | Needs no gateway's answer, but changes a wire message of the data path for a rare operation. |
| **Reserve the former name until every gateway has the rename** | Chosen. The rename raises the credentials revision, which each gateway thread already acknowledges. A gateway that is down blocks only the reuse of that name. |

A volume with a client is refused without an override: QEMU reconnects by `NAME:ID`, and gateways select their thread by the name, so the machine would hang at
the gateway's next restart while everything looked healthy.

**Test.** `test_names_are_exchanged_only_without_clients_and_once_every_gateway_knows`.
