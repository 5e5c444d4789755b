# Failure reports, tracebacks and a site's own result

## Problem

A researcher saw that "the trainers failed", and had to ask each hospital for a directory of logs. The log named sites only for evaluations that were planned
anyway, and so not for those that the failures abandoned. A hospital could not tell whether the winner was better on its own records.

## Causes

| Option | Consequence |
|---|---|
| The site reports exception, timeout, out of memory or invalid score | Two more bits per failure that can depend on a record, without noise |
| Tell a failure from a blocked region by whether the site had started | Wrong after a failover, when sites repeat their declines without the start |
| **Log the decline reasons that the leader already receives, and who still trained at an abandonment** | No new data leaves a site. The researcher gets fewer causes |

A review (by a model) against P0 changed the design twice:

- The causes `policy`, `budget`, `trainer_version` and `trainer_suspended` would have reached other sites through `export-log --site`. They are now in a salted record per site.
- The first design shared the last lines of output if there was no Python traceback. Trainers print `val_acc=0.83` just before they die, and an administrator presses y. Now only
  frames and the exception's type are offered, and the message needs an option.

The recorder runs beside the leader core, not in it. It decides nothing, and its records would have shifted every pinned seed. It duplicates the failed sites of
`SiteFailuresReported`, which the result rule needs at plan time. An `unfinished` cause is logged one step after its abandonment, so a leader that dies in between loses it.

## Where an approved traceback lives

| Option | Consequence |
|---|---|
| In the log | Permanent, and in every site's audit export, although it may quote a patient |
| A file to send by e-mail | No link to the trial, and no simpler for the hospital |
| **In each replica's memory, sent on every connection** | It outlasts a failover, and can be withdrawn. It is missing while its site is offline |

The id is a digest of the text, so an approval cannot apply to a later failure of the same settings.

**A mistake.** The first version kept a description beside each file of `failed-trainings/`. With real agents the list was always empty: the probes that diagnose a
failure have its settings, and overwrote it within seconds. The unit tests had no probes. The traceback is now extracted at once, into its own directory.

## A site's own result

Losers' models are deleted with their scores, so the study table now keeps each confirmation's scores, and `StudyEnd` has the baseline's codes. Keeping the baseline's
model instead would double the store. Training a missed baseline only for the report would let a coordinator order trainings outside any study, so the report says
that the site has no score.

## Gap

Once an evaluation has closed, sites cancel it and report nothing. So a configuration that fails everywhere can list as few as n - K + 1 sites.
