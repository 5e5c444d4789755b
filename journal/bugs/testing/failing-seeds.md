# Seeds that break P4 or stall (open)

An independent analysis (by a model) traced 23 failing seeds of 0.3.0 to eight causes.

| Cause | Change | State |
|---|---|---|
| Rounds were chosen without regard to the sites that an evaluation needs | The planner names them. Selection, replacement and preparation respect them. A slow site stays named while no round, or a complete one, is prepared (7036577). | Fixed |
| The round trip's estimate outlasted a congestion | It is at most twice the last sample plus 0.5 s. Batching counts the plan interval, and a reconnection no queueing delay. | Fixed |
| Repeated leader cuts | A small roster's attempt needs two round trips without a further 0.3 s, and a new leader continues a plan. At 240 sites that margin stays: without it, the model of `short_deadline_cuts` took 165 s instead of 123 s. | Reduced |
| A commit with exactly K share holders preceded a handover | A site whose connection went silent and has just closed counts as cut | Fixed |
| A deadline ran while the K-th site had the evaluation queued | Only synchronized sites' results start a deadline | Reduced |
| Each term restarts the timeout of a roster's adoption | None | Open |
| Only followers reach an idle site that admission needs | The leader reports that it needs absent sites, and so hands over (5005573) | Fixed |
| A leader with spare sites waited 3 s more for a silent site, although declines or dropouts made an open evaluation need it | It hands over as soon as one without spare sites (82005759, 82015381). With 14 real site processes, the next leader's `Lead` came 4.3 and 5.1 s after the cut, instead of 7.3 and 7.7 s. The cost is a failover for a cut that ends in those 3 s. An independent tester (a model) also saw one in 32 cuts of a needed site from all replicas, against 0 in 31 before; probably the leader noticed the silence first. That was not reproduced. | Fixed |
| A silent site's result delayed its replacement | [It no longer counts near the deadline](../results/late-replacement.md) (84013213, 91000857) | Fixed after the counts below |
| With K = n and dropouts, studies need longer than the seeds' time limit | The limit follows from the probability that K sites respond | The test's limit was wrong |

Any added message shifts a seed's schedule, and many of the 23 already passed before these changes. Besides those in the table,
7009278, 7001775 and 5004184 show a gain. Six of the 23 still fail.

## The seeds that still fail

13 of 4,000 new seeds broke P4 before the last changes. One of those lacked shares that [the log now has](../rounds/restarted-site-lacks-shares.md). Nearly all others have a deadline of 6 s.

| Seeds | What happens |
|---|---|
| 20179804, 3308572, 40067884, 7045313 | Successive leaders are cut from some sites. Each costs 3.75 s to notice and at least 0.5 s to hand over, so three or four use up a deadline of 17 s. |
| 60001481, 60003077, 60003252, 60003296, 60003995 | One or two such cuts meet a deadline of 6 s |
| 7011594 | A new leader needs 4 round trips of 2 s, and 5.9 s are left |
| 81001466, 81003295, 60001624, 60002471 | At a round trip of 0.6 s, a new leader starts with less than the 4 round trips of a new round, or the 2 of a committed one |
| 7005629 | After three sites leave, the K-th has its only slot taken by a training of 100 times the predicted length |
| 60000021 | A last attempt awaits two delayed members, while a site outside its round could have replaced one |
| 81001100 | A stall: a confirmation waits for room at two slow sites, so that it can have every site |
| 81003854 | A stall: a new roster waits 10 s for the share holders of a committed round |

## 51,000 further seeds

Seeds 82000000 to 82019999, 84000000 to 84020999, 85000000 to 85006999 and 85100000 to 85102999 ran without the checker's former exemptions, on 29 successive commits.
200 failed, and none broke P0 to P3 or had a wrong total.

| Count | Bug | State |
|---|---|---|
| 127 | [Several leader faults](../rounds/repeated-leader-faults.md) in one deadline | Open |
| 34 | One cut of the leader in a short deadline (this entry) | Open |
| 15 | One failover in a short deadline (this entry) | Open |
| 5 | [Degraded links](../rounds/late-in-fault-scenarios.md) in a short deadline | Open |
| 7 | [A restarted site lacks a committed round's shares](../rounds/restarted-site-lacks-shares.md) | Open |
| 1 | A stall while a new roster waits for a committed round (this entry) | Open |
| 1 | [Scores near the worst leave no recommendation](../results/noise-withholds-result.md) | Open |
| 10 | The last four rows of the next table | Fixed |

### The first 29,000

Seeds 82000000 to 82019999 and 84000000 to 84008999 ran on 13 successive commits, and 123 failed. None broke P0 to P3 or had a wrong total. All 123 were replayed.
*Classified* means that a script counted the leader faults around the deadline of a seed's first abandoned evaluation, and a model read that evaluation's log entries.
That does not rule out a further cause. *Traced* means that the rounds, the messages or the leader's state were read too, or that a fix of the cause made the seed pass.

| Count | Cause | Evidence | Seeds |
|---|---|---|---|
| 81 | [Several leader faults](../rounds/repeated-leader-faults.md) in one deadline. All but two have `deadline_base_seconds = 5`. | Classified; 82012417 and 82014080 traced | 82001261, 82001935, 82003205, 82003362, 82003702, 82003763, 82003884, 82004108, 82005470, 82006170, 82006913, 82007152, 82007728, 82007729, 82007907, 82008365, 82008530, 82009060, 82009196, 82009301, 82009867, 82010381, 82010675, 82010692, 82010739, 82011334, 82011375, 82011528, 82011648, 82012417, 82012942, 82013324, 82013373, 82013400, 82013834, 82014080, 82014207, 82014365, 82014811, 82015790, 82016159, 82016722, 82016745, 82016861, 82017371, 82017495, 82018585, 82018941, 82019108, 82019731, 82019806, 84000180, 84000789, 84000814, 84001115, 84001263, 84001467, 84001550, 84001582, 84001735, 84001861, 84001908, 84002511, 84002667, 84003747, 84003874, 84003979, 84004113, 84004148, 84004374, 84004559, 84004825, 84004987, 84005175, 84005346, 84005926, 84006232, 84006356, 84006741, 84008442, 84008453 |
| 17 | One cut of the leader, with `deadline_base_seconds = 5`. Its detection, or a reconnection of up to 6 round trips until the site's report, leaves no time for a round. | Classified; 82003079 traced | 82003079, 82005017, 82005416, 82005777, 82006948, 82009059, 82009391, 82009454, 82009677, 82009717, 82014324, 82014830, 82015914, 84001696, 84004839, 84008585, 84008952 |
| 8 | One failover at a round trip of 0.6 s or more leaves too few round trips | Classified; 82011410 traced | 82001224, 82002353, 82002370, 82003310, 82004344, 82011410, 82013883, 82018939 |
| 1 | [Degraded links](../rounds/late-in-fault-scenarios.md): a round trip of 1.8 s, and a deadline of 6 s | Classified | 84006965 |
| 5 | [A restarted site joins after the commit](../rounds/restarted-site-lacks-shares.md) | Traced | 82001011, 82009257, 82012776, 84000537, 84000538 |
| 1 | A stall: a new roster waits 10 s for the share holders of a committed round, after five sites lost their disks | Traced | 82013302 |
| 2 | The late handover of the first table. Fixed. | Traced | 82005759, 82015381 |
| 1 | [An alarm about a paused leader's round id](../rounds/deposed-leader-handshake.md). Fixed. | Traced | 82007403 |
| 4 | [The virtual replica did not confirm its term](../rounds/deposed-leader-handshake.md): three alarms, and a study that stayed paused. Fixed in the harness. | Traced | 82013674, 82015017, 82019760, 84007089 |
| 3 | A study completed without a recommendation. P4 held, and the three seeds now pass. | Not examined for this entry | 82004732, 84003716, 84007466 |

An interrupted batch had two more. 82020110 is classified as one cut. 82020070 is also reported as open 10 s after its deadline: one replica was down and the other two were cut
from all sites, so no site could see the closing. The checker counts those sites as responding.

No small fix was found for the first three rows. A failover takes 0.7 to 2 s, and a partial cut 4.25 s. Each is followed by 2 to 4 round trips, so two of them can fill a deadline of 6 s.

### The other 22,000

Of seeds 84009000 to 84015999, 18 failed, all by an abandonment. Only the script classified them:

- Several leader faults: 84009202, 84009992, 84010910, 84011269, 84011519, 84011641, 84011673, 84012081, 84012359, 84012911
- One cut: 84009825, 84010006, 84012142, 84012760, 84013213, 84013868, 84015274, 84015545

Of the last 15,000, 59 failed, and all failed again in a replay on a later commit. The 58 abandonments are classified, and all but the two restarts have `deadline_base_seconds = 5`:

- Several leader faults: 84016302, 84017143, 84017304, 84018145, 84019016, 84019433, 84019627, 84019752, 84019835, 84019855, 84020608, 84020609, 84020795, 85000154, 85000594, 85000927, 85001795, 85001991, 85002537, 85002583, 85002736, 85003014, 85003249, 85004186, 85004685, 85005129, 85005152, 85005482, 85005494, 85100179, 85100951, 85101290, 85101912, 85102032, 85102793, 85102845
- One cut: 84017751, 84019524, 84020710, 85000491, 85004534, 85006449, 85100486, 85101087, 85101225
- One failover, four of them on degraded links: 84018292, 85000321, 85000394, 85001156, 85001218, 85002238, 85100376
- Degraded links, with round trips of 1.6 to 1.8 s: 84018916, 84020750, 85002267, 85003752
- A restarted site lacks the shares: 85001174, 85100125
- No recommendation, traced: 85006999. One of its two trials and the other's confirmation score so low that they count as diverged.

A model later read the log entries of 51 seeds with one leader fault or degraded links. In 84001696, the leader hands over 0.5 s after a commit, just before its shares arrive.
Delaying a handover for a committed round was not tried: in many more of these seeds, the handover is already too late.

## Assignment to the known issues

50,000 new seeds (87000000 to 87049999) ran on 27 successive commits, and 213 failed. None broke P0 to P3.
They and 282 earlier failures were replayed, and a script examined every violated evaluation, in both runs of a seed.
A new seed that had since begun to pass was replayed on its own commit.

It assigns an abandonment to the faults in its closing window only if no interval between them had room for a release. That takes 3 round trips and 0.6 s from the window's start,
and 4 round trips and 0.8 s from a new term, or 1.3 s below 1 Mbit/s. After a cut, the connection's handshake and 1.5 s are added, and on degraded links the excess of 4 round trips.
These are this implementation's times, not lower bounds. The checker itself identifies a lack of shares. A model traced what the script could not assign, which is marked with *.
A seed with several causes counts under its commonest.

| Known issue | Earlier | New | New seeds |
|---|---|---|---|
| Several leaders are partly cut, or one repeatedly | 104 | 84 | 87000905, 87001237, 87001620, 87001637, 87001725, 87002501, 87003967, 87004553, 87006174, 87006349, 87007108, 87007212, 87007409, 87007651, 87008223, 87008451, 87010216, 87010995, 87011246, 87011967, 87012215, 87014337, 87014489, 87015413, 87016902, 87016972, 87017145, 87017417, 87018205, 87018830, 87020174, 87020570, 87020781, 87021050, 87021980, 87022078, 87022486, 87023644, 87024673, 87025074, 87025146, 87025174, 87025246, 87025329, 87026383, 87026653, 87027012, 87027288, 87027412, 87027460, 87028331, 87028693, 87029531, 87031458, 87031477, 87031868, 87031898, 87031964, 87034850, 87035507, 87035966, 87037018, 87037780, 87037796, 87038046, 87039338, 87039884, 87039950, 87040198, 87041054, 87041642, 87041721, 87042347, 87042365, 87043224, 87044598, 87045814, 87046575, 87046635, 87047280, 87047359, 87047594, 87048792, 87049146 |
| Leader faults fill the closing window | 64 | 51 | 87001303, 87001631, 87002905, 87003787, 87004302, 87007743, 87008189, 87009200, 87010178, 87010194, 87010279, 87010522, 87011750, 87012587, 87013496, 87014689, 87014903, 87015892, 87016926, 87018436, 87020870, 87021722, 87022732, 87025599, 87026941, 87028172, 87028455, 87028592, 87028907, 87028990, 87029251, 87030072, 87030090, 87030659, 87030880, 87031956, 87032374, 87032875, 87035573, 87037173, 87037663, 87037958, 87038842, 87040091, 87042955, 87043195, 87044482, 87045197, 87045310, 87045937, 87048048 |
| A short deadline meets a failover, after one cut | 16 | 19 | 87000666, 87001034, 87003906, 87005411, 87007404, 87008006, 87008413, 87011250, 87013493, 87016701, 87017828, 87022035, 87023257, 87026315, 87027991, 87031212, 87043157, 87045134, 87048684 |
| A short deadline meets a failover, after a crash, pause or isolation | 17 | 9 | 87004363, 87010411, 87016947, 87017020, 87022180, 87022323, 87027370, 87036196, 87044650\* |
| A short deadline meets a reconnection, after one cut | 21 | 16 | 87001741, 87002091, 87006825, 87010633, 87015501, 87020540, 87024478, 87028860, 87031230, 87034664, 87036017, 87037020, 87042151, 87044920, 87047404, 87048040 |
| A short deadline meets degraded links | 8 | 5 | 87003061, 87015351, 87030541, 87032050, 87032764 |
| The same, with a leader fault | 4 | 4 | 87018237, 87027970, 87031424, 87044512 |
| A committed round is abandoned, because restarted sites lack its shares | 11 | 14 | 87005803, 87008032, 87010065, 87011905, 87021288, 87022346, 87023240, 87026302, 87028178, 87030362, 87033238, 87034719, 87038112, 87046097 |
| The K-th site is busy with an overlong training | 1 | 1 | 87025561\* |
| A new roster waits for the share holders of a committed round | 3 | 2 | 87035237, 87047802 |
| A confirmation waits for room at a slow site | 1 | 0 |  |
| Fixed: a continued round's timeout | 0 | 1 | 87013198\* |
| A short deadline meets a site's reconnection, without a leader fault | 0 | 2 | 87019665\*, 87043938\* |
| A study's last prunes await a lease after a handover | 0 | 1 | 87035839\* |
| None: the checker counts a wiped site as ready | 0 | 2 | 87047122\*, 87048545\* |
| A needed site returns late, and reaches only followers | 0 | 1 | 87049087\* |
| None: a replayed `Hello`, which TLS prevents, causes an alarm | 0 | 1 | 87026828\* |
| None: the replay passes, after a fix or a shift of its schedule | 32 | 0 |  |

Three seeds that had been classified by their count of faults had seconds to spare, and showed two further bugs. Both are fixed:
[a continued round's timeout](../rounds/continued-round-timeout.md), and [preparations that await absent sites](../rounds/preparations-await-absent-sites.md).
They are too rare to change a sweep: of seeds 87000000 to 87003999, 17 failed before. Afterwards the same 17 did, and 87000633, in which two failovers fill a deadline of 6 s.

In 87026828, the harness replays a site's old `Hello`, which arrives after a later `Lead` on the same connection. The site refuses the `Sync` for its old position with an alarm,
and is synchronized 1.5 s later. The verdict excuses an alarm only after a replay to the site. It was not relaxed, so the seed is an expected failure.

In 87047122 and 87048545, the checker reports a late start of a deadline. One of the K sites that it counts as ready had been wiped, and had then declined the evaluation,
so the leader had only K - 1. Probably its last report has the same virtual time as its wipe. The checker was not changed, and the first seed is an expected failure.

Two seeds fitted no row, and are now listed, without an attempt at a fix:

- In 87035839, a leader hands over without a fault of its own. The next one assumes a lease at an absent site, so the study's last prunes and its end wait 15.9 s, as P3 requires.
- In 87049087, a decline makes an evaluation need a site that reaches only followers, from about 4 s before its deadline. A leader waits 3.5 s for a site without a connection to return.

Over half of the failures follow cuts of a leader, which keeps its term for about 4.5 s of a partial one. Two changes were tried on 27 such seeds, in virtual time only.
Resigning after 0.1 s instead of 0.5 s made 10 pass, and so did noticing a partial cut after 1.75 s. That overstates the gain, since a shifted schedule also makes other seeds fail.
Neither was adopted: the first widens [the needless handover](../rounds/needless-handover.md), and the second [resigns after one lost ping](#failed-attempt-notice-a-partial-cut-sooner).

## What cannot be met

A silent cut from all sites takes 1.75 s to notice and 0.5 s to hand over, and a new round 4 round trips: 4.65 s at 0.6 s. A deadline of 6 s has that
only if the cut comes in its first 1.35 s.

In 7005629, two evaluations need the same slot. Revoking the running training would save the queued one. But the leader sees the same in a run in which that training
is about to finish and the queued one is the overlong one, and there it loses both.

## Failed attempt: notice a partial cut sooner

Shortening the gateway's 3.75 s to 1.75 s was rejected: at a round trip of 0.6 s, one lost ping takes about 2 s, and a leader without spare sites would resign.

`experiments/unanswered_requests.patch` is narrower. A leader stops counting the sites that have not answered a `Lead` or a barrier for 1 s and two round trips, if another site has,
fewer than K are left, and a deadline is within one closing window. It saved 3 of the 45 known failing seeds (20179804, 40067884, 60003252), and of 896 seeds with cuts it broke P4 in no new one. In the other seeds
the next cut came sooner too, or the 4 round trips still did not fit. It was dropped: followers count a stopped site for 3.75 s, so a real site's pause of 2 s would cause a failover
just before a deadline.

Test: the expected failures of `test_a_schedule_keeps_p4_without_a_stall`.

## With the monotonic log time and the share threshold

No seed below broke P0 to P3 or had a wrong total. [The entry on the log's time](../../decisions/log-time.md) has the fixes of its failures.

| Code | Seeds | Run | Failed |
|---|---|---|---|
| f4c51b88 | From 52000000 | 1,000 | A release 10 ms late (52000198) and a lag (52000834), both fixed; several leader faults (52000831) |
| eb90a144 | From 52002000 and 52004000 | 250 | Last prunes await a lease (52002125) |
| 79c0a4ad | From 52006000, 52008000 and 52010000 | 449 | Several leader faults (52008076, 52008102) |

The four seeds that were not fixed fail on 24c7cdb too. So few seeds cannot show a change of a rate of 0.4%, so both versions ran the same 905 hard ones from 52100000:
at most 4 sites, one study with `deadline_base_seconds = 5`, and at least two leader faults. 25 abandoned an evaluation on 24c7cdb, and 27 on 1d464ae8, whose generator also steps wall clocks.
23 did on both. Of the four others, 52103995 misses its deadline by 20 ms, which the 50 ms for replication cost. Three more failed only `check_log_time`, which took the end of a lag for a gain.

| Seeds | Cause | State |
|---|---|---|
| 7036577 | The K-th sealed share arrived 0.26 s after the leader had turned to the separate requests. It was discarded, and those took two more round trips. | Fixed: it counts |
| 5081 | The new scheduler has a deadline of 6 s running at a partial cut. The handover takes 4.7 s, and a round 2.4 s. | The known issue |
| 7700365, 7700552, 91500153 | Two or more cuts of leaders within a deadline of 6 s. The first two fail on 24c7cdb too. | Open |
| 7700135, 91500043, 91500440 | They pass after shifts of their schedules, without a fix | |

One worker printed `RuntimeWarning: invalid value encountered in matmul`. [The cause](matmul-warning.md) was in OpenBLAS, and no result was wrong.
