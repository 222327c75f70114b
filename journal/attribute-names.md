# Summaries of millions of attribute names

**Problem.** A program put ids into its attributes' names. With a million names in 200,000 logs, a node of 512 MiB failed its summarizing jobs several times over. With four million it set the files aside for a week.

**Cause.** A summary is ended, and another begun, when its estimated memory passes the job's. The estimate counted rows and templates, and not the fields, each of which has a table of values. And it was looked at only between row groups, one of which can have hundreds of thousands of names.

| option | | tried |
|---|---|---|
| Count only the first few thousand names, and mark the rows that have others | The smallest summaries. But segments have no mark for "any attribute", so an older node would read the rest as NULL. It needs a feature level, and the option below until that is raised | no |
| Leave a gap in the service's times | An existing mark. But only a gap for all services covers segments, so one service would send every count to the rows | no |
| **Count names, values and pairs, and allow an end every 4 MiB** | Nothing is left out, so no count can be short, and no stored byte changes | yes |

Merges needed nothing: they go by the bytes of a segment's texts, which include its labels.

The cost is that such a service gets more summaries, and they grow with its names as its data does. The sizes (512 bytes a name, 64 a value, three copies of each text) are from reading the structures, and were checked only by the outcome: on a node of 512 MiB no job fails with one million names or with four, and the peak with four is 266 MiB.
