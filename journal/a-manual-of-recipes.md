# A manual of recipes

The docs had grown to about 93,000 words in one folder. Steps, exceptions, mechanisms and figures shared pages. There was no glossary, no advice on keys, and no mention of QGIS.
They are now sorted by what a reader wants: steps in `docs/manual`, rules in `docs/reference`, mechanisms in `docs/design` and figures in `docs/evidence`.

## Keeping the manual true

| Option | For | Against |
|---|---|---|
| Each page sets up its own fleet | Pages stand alone | Ten lines of setup on each |
| **One practice fleet, which the pages share** | A reader types the setup once. One test follows every page in order, in a few seconds | A page must leave the fleet fit for the next |

The test runs the pages only in order. Each was also run once by itself on a fresh fleet. The recipes use one-off `sync`, whose answer comes only after the depot has merged,
so the test waits for nothing but the server's ports. It passed 40 runs of 40 on two cores of an overloaded machine.

Steps for a real fleet need systemd and several machines, so they are marked `by-hand`. Their `larch` commands were run once against local replicas, the upgrade with 0.2's own program.
The commands that install the service were not run again. A test checks that every command and option in those blocks exists, and another follows the restore.

The QGIS steps were followed in QGIS 3.44, through its Python API with no window: editing a field, drawing, splitting, merging and choosing a side, with the layer open during each check-in.
A split copies `lot` to both pieces, so the check-in is refused until they are renamed. The manual's table comes from that.

## The command reference

| Option | For | Against |
|---|---|---|
| A list kept by hand | Short | It and the help had drifted apart (F89) |
| A generator that reads clap's definitions | Markdown tables | The definitions are private to the program, so it needs a hidden command or another build of it |
| **The built program's `--help`** | No new dependency, under a second, and just what a user sees | Plain text blocks |

Only the last was built.
