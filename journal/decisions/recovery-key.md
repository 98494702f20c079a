# The recovery key

`cordon init` founds a fleet with two operators, and puts the second, `recovery`, in a folder that can give commands by itself. The log treats it as any other operator, so no format changed.
It stands in for one lost key.

With one operator, a lost laptop used to mean that no signature could ever be revoked again.

| Option (reasoned) | Why, or why not |
|---|---|
| A key that can only replace operators, alone and at any threshold | It needs a new roster, state and checkpoint, with migrations. It can also make itself an operator, so it is no weaker, and it would void a rule that two must agree |
| Tell the user to add a spare | The guide did. It needs a running fleet, and is easily put off |
| **A second founding operator** | Chosen |

A founder used to trust a roster only if its sole operator was the token's. Any operator can seal a roster, so allowing more would have let whoever knew the seed add a key. The token's digest therefore covers the others. With one operator it is as before, so old tokens still work.

[The page on recovery](../../docs/recovery.md) is the test.
