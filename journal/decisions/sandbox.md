# A whole consortium with one command

A new user with a CNN at 12 hospitals needed 42 commands for a first result. `rehearse` is one command, but has one real site and no noise.

`blindtune sandbox` takes the data directories. It is not called `trial`, which already means a configuration.

| Question | Chosen | Rejected |
|---|---|---|
| Agents | One process, as in `rehearse` | A process each costs its imports, and needs an option for the working directory |
| A shared trainer | The policy's code paths become absolute in memory | Copies of the code in the user's data directories |
| State | Kept, so budgets are really spent | A temporary directory loses the models and `site report` |

The digits tutorial went from five blocks, with loops over eight hospitals, to one command for the consortium. It no longer shows `kit request` and `kit install`, which the two guides have.
