# The journal

Each file records one design decision: the problem, the options that were tried with their numbers, and what failed. Its figures are of its own time, and [the manual](../README.md#manual) has today's.

The commits of most of the work on 0.7.0 were joined into one, which follows 0.6.0. So an id from that time names a build that can't be checked out, and the patches of that time in [experiments/](../experiments) may need fitting by hand.

## Messages and the client

- [envelope](envelope.md): What each byte of a sealed message is for
- [aliases](aliases.md): An emergency to a stranger in 55 bytes
- [time-of-writing](time-of-writing.md): Saying when a message was written, and hiding who wrote first
- [receipts](receipts.md): Sending fewer receipts by radio
- [trains](trains.md): One tag for several texts to the same person
- [air-of-a-storm](air-of-a-storm.md): Where a storm's air goes, a batch that held up first texts, and what bounds each map
- [first-texts](first-texts.md): First texts first, the cheapest next, and a share that grows with the crowd
- [check-ins](check-ins.md): "I'm safe" in two bytes, replacing one that is queued, and names in first messages
- [bytes-on-the-air](bytes-on-the-air.md): What a text costs on each radio hop, and its floor
- [dedup](dedup.md): Why apps, and not nodes, remove duplicates
- [conversation-log](conversation-log.md): Naming a message apart from its envelope, so that a restore renumbers nothing
- [restores](restores.md): What a restore from a backup may excuse
- [traces](traces.md): Telling an app what it has forgotten sending
- [app-clock](app-clock.md): Keeping time when a device's clock is wrong
- [clocks-only-label](clocks-only-label.md): Overdue messages, and texts from a block
- [whole-ages](whole-ages.md): Alerts that two wrong clocks would end, and alerts that are dated again
- [alerts-of-colleagues](alerts-of-colleagues.md): Revising another alerter's alert, and asking for the time
- [text-compression](text-compression.md): Compressing one short text with a fixed model
- [calls](calls.md): Tickets, the dispatchers' key, and moving on from a dark desk
- [replies-from-the-value](replies-from-the-value.md): Showing a call's replies from its value alone
- [cards-are-hearsay](cards-are-hearsay.md): Why only a key itself can state its home
- [enrolment](enrolment.md): Enrolling with three desks, and how the others learn a name
- [lifetime](lifetime.md): What else hung on 72 hours
- [calls-at-gateways](calls-at-gateways.md): A call as one value that only gateways move
- [dispatchers-abroad](dispatchers-abroad.md): Keeping a call alike for a dispatcher in another county
- [restatements](restatements.md): A row in Family is in doubt until its owner has restated it
- [alerts-across-borders](alerts-across-borders.md): Alerts that follow an evacuee
- [alerts-say-what-was-meant](alerts-say-what-was-meant.md): An alert says what its alerter meant, and no more than is known
- [incidents-by-readers](incidents-by-readers.md): Readers work out what an incident's files leave
- [zones-in-incidents](zones-in-incidents.md): A cancellation's zones are a rule of its incident
- [notice-board](notice-board.md): A notice board beside the alerts
- [first-screen-map-and-bell](first-screen-map-and-bell.md): A call before the engine has loaded, roads beneath the plot, and ringing a closed page
- [triage](triage.md): Putting the worst call first, and sharing calls among desks
- [register](register.md): The register of who is safe
- [post-office](post-office.md): Postcards to email and SMS

## The app and phones

- [one-place](one-place.md): One stored place for an evacuee's calls and alerts
- [app](app.md): One process for the page and the scripts
- [app-safeguards](app-safeguards.md): Acting only on what was seen, and working on a full device
- [app-link](app-link.md): Authenticating the link to a node, and letting emergencies pass
- [calls-in-apps](calls-in-apps.md): A dispatcher's app as a table of calls
- [desk](desk.md): A dispatcher's queue
- [phones](phones.md): Running the same engine in a browser
- [calls-under-two-names](calls-under-two-names.md): Bringing together the parts of a call that a restore or an upgrade has named apart
- [counties](counties.md): Names, routes and fair shares across borders
- [neighbours-share](neighbours-share.md): A neighbour's surplus, its files, and ways round a county that drops mail
- [evacuees-abroad](evacuees-abroad.md): Attaching in a host county, and telling the home in 20 bytes that no neighbour can forge
- [visitors](visitors.md): Calling for help at a gateway of another region or version
- [browser-tests](browser-tests.md): Why the page's tests failed now and then
- [shelter](shelter.md): Serving a crowd of phones from one gateway

## Custody and storage

- [second-copies](second-copies.md): A second copy of every saved message, which goes only on evidence
- [custody](custody.md): Never letting go of the last copy
- [mirror](mirror.md): A second disk for every saved text
- [holders](holders.md): Who sends a text on when the node ahead dies
- [custody-audit](custody-audit.md): Checking custody itself in the fault simulator
- [store](store.md): A log of our own against an embedded database
- [memory](memory.md): Giving memory back after a storm
- [repair](repair.md): When to send a message again
- [repair-on-evidence](repair-on-evidence.md): Resending by radio only on a sign of loss
- [closed-apps](closed-apps.md): Foreseen receipts, and what phones in pockets still cost
- [fairness](fairness.md): Sharing the air between residents
- [whereabouts](whereabouts.md): Finding people who have fled
- [crowds](crowds.md): Finding someone in a crowd within seconds, and bounding news of moves
- [degraded-start](degraded-start.md): Starting a node with what still works
- [one-writer](one-writer.md): One function changes a held bundle
- [one-target](one-target.md): One function chooses a bundle's target
- [turns](turns.md): A turn costs what changed
- [standbys](standbys.md): A home keeps a standby of what it forwards
- [saved-says-where](saved-says-where.md): "Saved" says on how many machines
- [crowd-after-restart](crowd-after-restart.md): A full gateway hung when it restarted
- [shelter-flood](shelter-flood.md): A shelter's flood thinned "Saved"
- [door-of-a-shelter](door-of-a-shelter.md): A crowd kept itself out of a slow gateway
- [slow-disk-answers](slow-disk-answers.md): A disk that is too slow to answer multiplied mail

## Routing

- [one-router](one-router.md): One search with prices for every carrier
- [contact-routing](contact-routing.md): Link state, and routes over planned windows
- [radio-routing](radio-routing.md): Routes across loaded radios
- [texts-in-a-storm](texts-in-a-storm.md): What bounds the waits of ordinary texts
- [searching](searching.md): Bundles that lost their way
- [large-routes](large-routes.md): The search, news of fiber and satellites at 5,000 nodes
- [loops](loops.md): A budget of hops against loops
- [rules](rules.md): Turning each rule of routing and recovery off in turn
- [border-pairs](border-pairs.md): One pair of modems for each border on a shared frequency
- [spreading](spreading.md): Getting alerts and plans to every node
- [health](health.md): Health reports over the radios
- [stalls](stalls.md): Emergencies that wait with a way open

## Links and radios

- [news-on-links](news-on-links.md): What news and refused mail may take of a link
- [ip-carrier](ip-carrier.md): Custody over BPv7 and TCPCLv4
- [large-bundles](large-bundles.md): Bundles that are larger than a link's window
- [radio-link](radio-link.md): Batches on the radio link
- [channel-access](channel-access.md): Who speaks next on a channel
- [quicker-hop](quicker-hop.md): Why emergencies got slower, floods of junk, a dead hub, and a shelter that fills fast
- [slowest-emergencies](slowest-emergencies.md): Where their time goes, and eleven changes that were not kept
- [rounds](rounds.md): Taking turns where a hub hears every member
- [beat](beat.md): Ending long turns together where no member hears all others
- [hidden-terminals](hidden-terminals.md): A schedule against contention, where senders can't hear each other
- [whose-turn](whose-turn.md): Whose texts go next on a crowded channel
- [short-frames](short-frames.md): Shortening the frames around an emergency
- [side-turns](side-turns.md): A frequency and a rate for each turn, and what honest physics changed
- [lost-frames](lost-frames.md): Where an emergency's time goes, and what a lost frame costs it
- [loss-repair](loss-repair.md): Resending against erasure coding
- [scarce-duty](scarce-duty.md): Channels with 1% duty
- [duty-record](duty-record.md): Keeping within the duty limit across a crash
- [modem-drivers](modem-drivers.md): The drivers, and testing them without hardware
- [side-physics](side-physics.md): Signals, shared frequencies and masts in the lab, and modems that retune
- [heralds](heralds.md): Masts, and emergencies at a quicker rate
- [targets-of-the-radio](targets-of-the-radio.md): Each target of 0.7.0 for stalls and side turns, and what bounds each miss
- [modem-profiles](modem-profiles.md): How real modems differ from the ideal one
- [shared-channel-keys](shared-channel-keys.md): Keys on a channel that counties share

## The operator's tools

- [planner](planner.md): Choosing additions to a built network
- [network-design](network-design.md): Designing a network from a list of sites
- [retuning](retuning.md): Retuning a built network, its floor, and the speed of the tools
- [watching](watching.md): What the pages count as waiting, whom they blame, and output that never waits
- [signed-plan](signed-plan.md): Why nodes load a binary plan
- [typed-files](typed-files.md): Whether serde can read the files that people type
- [arm-builds](arm-builds.md): Static programs for ARM
- [deputies](deputies.md): Carrying on without the office
- [trucks](trucks.md): A truck with no timetable
- [updates](updates.md): Updates with no outage
- [low-batteries](low-batteries.md): A node that is running out of power
- [limits](limits.md): The proofs of what no program can know

## Testing and measuring

- [simulator](simulator.md): Playing the real code in virtual time
- [five-thousand](five-thousand.md): Shards that wait only for their neighbours, and a design of 5,000 sites
- [parallel-simulator](parallel-simulator.md): Shards on many cores, and apps on many machines
- [emulator](emulator.md): Playing a scenario on real processes
- [late-seeds](late-seeds.md): What made the slowest fault seeds take a day
- [fault-simulator](fault-simulator.md): Random disasters, and what they found
- [real-storm](real-storm.md): Stories in which nodes die, people move and phones are off, and where each figure stands
- [storm-bounds](storm-bounds.md): What bounds each of those stories that misses its target
- [checker](checker.md): How we know that the checker is strict enough
- [outside-check](outside-check.md): The check of the promises from outside
- [separate-machines](separate-machines.md): Real power losses and partitions
- [bench](bench.md): Measuring acceptance on a slow disk
- [hurricane](hurricane.md): Whole runs at 5,000 nodes, a node's memory and the tools at that size
- [slow-machines](slow-machines.md): Why nodes that were short of CPU lost their links, and the grace that keeps them
- [scale](scale.md): What breaks first at 5,000 nodes
- [baseline](baseline.md): The first version that kept the promises
- [releases](releases.md): Each release against the one before
- [earlier-figures](earlier-figures.md): The figures and targets of 0.4.0 to 0.6.0
- [quicker-ci](quicker-ci.md): Overlapping the waiting in CI, and what bounds it
- [where-the-time-goes](where-the-time-goes.md): Where the time goes
- [checks/changed-tests](checks/changed-tests.md): Tests that were changed after the losses were ended, read by a second reader
- [checks/changed-tests-with-side-turns](checks/changed-tests-with-side-turns.md): The same for the changes that made side turns the default
- [checks/office-and-register](checks/office-and-register.md): A lost office, a new terminal and the register, tried by a tester
- [checks/updates-and-batteries](checks/updates-and-batteries.md): Updates, trucks and batteries, tried by a tester
- [checks/rulings-on-limits](checks/rulings-on-limits.md): A model's rulings on changed tests, and on what no program can prevent
- [checks/saved-family-alerts-triage](checks/saved-family-alerts-triage.md): A test of "Saved", Family, alerts and triage

## Bugs

- [known-bugs](known-bugs.md): The state of each fault that was known at 0.5.0
- [documents-that-disagreed](documents-that-disagreed.md): Twelve promises that two pages of 0.5.0 stated differently
- [bugs/](bugs): One file for each bug: who found it, its cause, its fix and its test
- [first-load](first-load.md): Keeping a walk-up phone's first load under 1.5 MB
- [setting-up](setting-up.md): Absent desks, antennas, and how many storms a verdict needs
- [treaties](treaties.md): Why operators exchange only their signed plans, and what the lab found in counties
- [checks/mirror](checks/mirror.md): What a model found when it tried to lose saved mail, and the record against each promise
- [checks/log](checks/log.md): What a model found in restores and in upgraded conversations, and its rulings on the checkers
- [checks/calls](checks/calls.md): How a model tore calls in two, and its rulings on the changed tests
- [checks/visits-alerts-clocks](checks/visits-alerts-clocks.md): What a model found in visits, alerts, overdue texts and blocks
- [checks/apps-second](checks/apps-second.md): A model's second look at the apps, and why two savings of bytes were undone
- [checks/moves-and-closed-apps](checks/moves-and-closed-apps.md): What a model found in the rules that send less or later, and its rulings on the changed tests
- [checks/rounds-and-holders](checks/rounds-and-holders.md): How a model stalled rounds with noise and a dead hub, and what it tried on relays
- [checks/seeds](checks/seeds.md): 5,000 fresh fault seeds, and the cause of each failure that a model traced
- [checks/seeds-of-crowds](checks/seeds-of-crowds.md): 2,500 seeds with pockets and crowds, and the three bugs that a model traced in them
- [checks/seeds-after-the-storm](checks/seeds-after-the-storm.md): More fresh seeds, and an age that overruled a date
- [checks/seeds-of-the-families](checks/seeds-of-the-families.md): 2,899 more, a node that spun, and texts that waited for two hours
- [checks/seeds-of-0.7](checks/seeds-of-0.7.md): The fresh seeds of 0.7.0, and the three losses that a model traced in them
- [checks/family-and-groups](checks/family-and-groups.md): What a model found in check-ins, groups and the longer lifetime
- [checks/operator](checks/operator.md): What a model found in the operator's tools, and how an old revocation is known
- [checks/counties](checks/counties.md): What a model found across borders, and its rulings on the known bugs of counties
- [checks/release](checks/release.md): A model's check of 0.5.0 from outside, and what it left out
- [checks/release-0.7](checks/release-0.7.md): A model's check of 0.7.0 from outside, and of the upgrade to it
- [checks/planner](checks/planner.md): What a model found in retuning and signing, and the grid in `us915`
- [checks/changed-tests-and-names](checks/changed-tests-and-names.md): A model's rulings on the tests changed since 0.4.0, and a call that lost its name
- [checks/eased-tests](checks/eased-tests.md): A model's rulings on later changes to tests, and the post that reached a removed member
- [checks/post-office-and-gateway](checks/post-office-and-gateway.md): What a model found in answers to postcards, and in wiping a busy gateway
- [checks/guides](checks/guides.md): Where a model was stopped when it followed the three guides
- [checks/mixed-faults](checks/mixed-faults.md): What a model tried on real nodes with three counties, full disks, restores and wrong clocks
- [checks/bell-and-first-screen](checks/bell-and-first-screen.md): What a model tried on the bell, the first screen and the road map
- [checks/engineer-and-advocate](checks/engineer-and-advocate.md): A model followed the operator's guide, and read the register for someone in hiding
- [checks/install-0.7](checks/install-0.7.md): The formats, the fuzzing and the install of 0.7.0
- [beyond-repair](beyond-repair.md): The limits that no change can remove, and why
- [cost-of-fixes](cost-of-fixes.md): What mending the bugs of 0.3.0 did to the storm
- [groups](groups.md): Why a group is a copy for each member, how its lists come to agree, and check-ins across the radios
