*Current.* It follows [quick-tests.md](quick-tests.md). The lanes have since been put in turn again: see [stalls.md](stalls.md).

# CI's parts run side by side

## The problem

At f19b7a90 a run took 34 minutes on 32 cores, with about three quarters of the machine idle. Its phases waited for each other, and the first failure ended the run.
So two submissions in a row had no whole run behind them. The aim was 18 minutes, with no test, seed or limit made easier.

## The design

Tests are of three kinds. Those on the real clock mostly wait, but fail if they get no core when they want one, so each kind of them has cores of its own.
Those on virtual time cannot be changed by a busy machine, so they run on every core at idle priority, from the end of the install. A marker, `virtual`, says which they are, in place of a list of files.
Every part runs whatever the others do, and prints its output whole when it ends.

To find more tests on virtual time, an audit hook noted which tests of the real clock opened no socket and started no process. They were a fifth of that lane's 87 minutes of workers' time. Thirty-two files were moved.

## What was tried

| Step | Result |
|---|---|
| Lanes, with 16 workers on virtual time, and the real clock's lane after the oldest libraries | Stopped unfinished after 19 quiet minutes. The install took 226 s, `make test` ended at 510 s, and the whole rooms at 1,042 s. Virtual time was about half done, and a quarter of the machine was idle once the rooms had ended. |
| Build the native modules side by side | `setup.py` had asked for three jobs, but an editable install ignores its `options`. So 87 s were spent on one core. |
| Compile the libraries on all cores, and not in pip | pip had spent about 60 s on that. |
| A worker on virtual time for every core | With the two rows above, at bceee84f: the install took 81 s, `make test` ended at 259 s, and the whole rooms at 657 s. The real clock's lane ended at 770 s, the stories at 991 s, and the run at 1,029 s, with eight failures. Tests on virtual time wait for a core, so their time limits count processor time. |
| The same, at b02a4f24 | It passed, in 1,070 s. Two tests of the run before were still running during its install. |
| Begin the stories with real servers at once, the longest first | One of the sixteen takes several times as long as any other, and had begun last. It makes over 100,000 calls to the servers, each through another thread. |
| Split the echoing room by seed | It was one test of 680 s. |

## Wrong guesses

- **That the tests need 260 core-minutes.** That came from samples. Virtual time alone needs over 200, so no dealing of cores could reach the 14 minutes that had been estimated.
- **That a background job is like any other.** The shell makes it ignore SIGINT, and every program that a test starts inherits that. Each part now takes the signal back.
- **That scratch folders are small.** One lane left 11 GB. Only the folders of failed tests are now kept.

## Six failures that came and went

Code that had passed every lane failed three tests of whole rooms an hour later. At e3442674, on a machine with a load of over 100, that lane failed three others.
Only the end of the first run's output was kept, so one traceback was lost.

| Test | Cause | How sure | Mended in |
|---|---|---|---|
| A close in a split room | [CI1](bugs/CI1-a-close-that-waited-kept-that-wait.md): the close was dated after a wait for the gateway | Reproduced on virtual time. A proxy that gets no core for 0.1 s would show the same. | The product |
| An upgrade that is killed after each write | [CI2](bugs/CI2-a-reload-looked-like-a-dead-server.md): a login met a reload of NATS | Reproduced with real reloads. A stall of 1.5 s gives the same message, and is mended too. | The product |
| A restored venue takes no old token | Not known. It passed 24 times in 24, and 12 in 12 with its servers reloaded or stalled. | Two ways to fail it were found, and either ends the gateway at its start: CI2, and another test's socket on its radio's port, which had been held only for TCP. | The product and the test |
| Moving a stored venue's sound | The server's own mover found the file that the test's mover was emptying, and put a segment back | That segment was in the server's folder | The test |
| A stranger on an archive server's port | The client reset its connection, and the test took that for an error | The traceback | The test |
| A close on a full disk | The gateway took over 0.8 s to answer, and the proxy rightly said so | A mute in the test beside it failed so with nine workers on four cores, and passed with fewer | Not mended, beyond what follows |

Looking for the third cause also showed [CI3](bugs/CI3-a-gateway-vouched-for-new-servers.md). That was a wrong guess for this test, whose gateway has no nodes and so never leads.
Another was that two tests are given one TCP port: with 3,000 held, none of 9,000 more was among them.

Three things that the workers shared are now their own (`tests/isolation.py`, `.ci/run`).

| Shared | What it did | Now |
|---|---|---|
| One network | Any socket that sends could take the UDP port of another test's radio | Each worker has its own |
| One session | Linux shares a core out among sessions first. A process whose session had nine more busy ones elsewhere got 0.10 s of a core, against 0.75 s for one alone in its session. A `Site` gives each of its programs a session, so those could starve the other tests, and their own test's clients. | Each worker has its own. The lane of virtual time has one with the least weight. |
| One disk | Every sync waited behind all lanes' writes, and NATS syncs each message | Scratch files are in memory, on a machine with 64 GB |

The lanes of the real clock also wait for the oldest libraries' tests, which use every core. No test is run again when it fails.
What is left: some tests allow the product 0.1 s or 0.8 s, as its documents do, and a machine that is slow enough fails them.

## Two whole runs with workers kept apart
The first, at 866ca0e9, took 21 minutes and had eight failures. In the second, at b72e4db2, a rewritten table in the documents failed five quick tests, which nobody had run for a change of Markdown. Neither had a failure in the whole rooms.
The tests on virtual time ended after 20 minutes in both, so the aim of 18 is missed. The story with real servers, seed 6 and two proxies took 12 minutes in the first, and about twice that in the second, on a busier host. It asks its servers over 100,000 times, one question at a time.

## Cores of its own for each room

The stories, the linters and an install had run beside the whole rooms, on the same cores. The stories now have an eighth of the cores, and each whole room four of the rest, by `--own-cores`. `make test` and the install go first.
In the first such run, other work kept the machine's load near 90, and no test on the real clock failed. That is one run. No cause was found for the failures that [chance-failures.md](chance-failures.md) leaves unexplained.
