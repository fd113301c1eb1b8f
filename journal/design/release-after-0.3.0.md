# Which commit is 0.3.0

**Problem.** Two states of the code called themselves 0.3.0. `722d3f77` was released. A later one, with faster heals, credits and several fixes, had failed its tests on a full disk, and only its files remained, without its commits.

| Option | Verdict |
|---|---|
| Redo its fixes on `722d3f77` | It would have lost the tuning, and the audit's new scenarios |
| Take it whole, as 0.3.0 | It had changed format 3 in place, so [stored data would not have opened](../bugs/upgrade-from-format-3.md) |
| Take it as the start of 0.4.0, behind a format 4 | Chosen: `c01738a9`. The [resident map](resident-map.md), a new setting, was removed. The drill's two new options stayed, because they only measure |

Journal entries that `c01738a9` added say "0.3.0" for that later state, and name commits between the two that the history no longer has. Its
[independent check](../reports/independent-check-of-0.3.0.md) lists its three finds. The figures in the manual are of that state too, and have not been measured again.
