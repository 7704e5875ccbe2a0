#!/usr/bin/env python3
"""Which stores count after a restore, when a node's key lies beside its store. Exhaustive.

Hosts A to C get the partition, and D does not. All four are founders, and x is in one of their backups.
At any start a host may find its own store, a bare mount point, or another store. It may take either of
the last two for its own once the others have answered that they are current; that disowns the first.
Former nodes can run again from disks that lack everything. The item y is written in the new generation.

A reader who knows the new generation must never get a quorum that lacks x, or an acked y. A store must
never be disowned while it has the only copy of either.
"""
from collections import deque, namedtuple

Host = namedtuple('Host', 'runs_on items read voted founder')
State = namedtuple('State', 'hosts formers acked')
NAMES, OWN, NONE = 'ABCD', 'its store', frozenset()
FLAWS = {
    None: 'The rules',
    'no id': 'A store has no id, so another is opened in its place',
    'no asking': 'A node makes a store without asking',
    'founders are current': 'A founder that has yet to vote counts as current',
    'own partitions': 'A founder asks only about its own partitions',
    'one peer': 'One current peer is enough for a replica',
    'one replica': 'One current replica is enough for an outsider (my first rule)',
    'keeps keys': 'A restore keeps the keys',
}


def steps(s, flaw):
    def host(i, **changes):
        return s._replace(hosts=s.hosts[:i] + (s.hosts[i]._replace(**changes),) + s.hosts[i + 1:])

    def current(h):
        return h.runs_on == OWN and (h.voted or (h.founder and flaw == 'founders are current'))

    for i, h in enumerate(s.hosts):
        peers = [j for j in range(3) if j != i]
        if h.runs_on:
            yield f'{NAMES[i]} stops', host(i, runs_on=None, read=NONE)
        else:
            yield f'{NAMES[i]} starts', host(i, runs_on=OWN)
            yield f'{NAMES[i]} starts without its store', host(i, runs_on='another')
        if h.runs_on == 'another':
            enough = 1 if flaw == ('one replica' if i == 3 else 'one peer') else 2
            if (sum(current(s.hosts[j]) for j in peers) >= enough or flaw == 'no asking'
                    or (i == 3 and flaw == 'own partitions')):
                yield f'{NAMES[i]} makes a store', host(i, runs_on=OWN, items=NONE, voted=False, founder=False)
        if i == 3:
            continue
        if i not in s.formers:
            yield f'the former {NAMES[i]} runs', s._replace(formers=s.formers | {i})
        if h.runs_on == OWN and h.voted:
            yield f'{NAMES[i]} stores y', host(i, items=h.items | {'y'})
        if h.runs_on == OWN and not h.voted:
            for j, other in enumerate(s.hosts):
                if j != i and other.runs_on == OWN and (h.founder or other.voted or other.founder):
                    yield f'{NAMES[i]} reads {NAMES[j]}', host(i, items=h.items | other.items, read=h.read | {j})
                if j != i and ((other.runs_on and flaw == 'no id') or (j in s.formers and flaw == 'keeps keys')):
                    yield f'{NAMES[i]} reads another in place of {NAMES[j]}', host(i, read=h.read | {j})
            if h.read | {i} >= set(range(4)):
                yield f'{NAMES[i]} votes', host(i, voted=True, read=NONE)
    if sum('y' in h.items for h in s.hosts) >= 2:
        yield 'y is acked', s._replace(acked=True)


def fault(s, flaw):
    owed = {'x', 'y'} if s.acked else {'x'}
    answers = [(i, h.items) for i, h in enumerate(s.hosts) if h.runs_on == OWN and h.voted]
    answers += [(i, NONE) for i in s.formers if flaw == 'keeps keys']
    if any(i != j and not owed <= one | other for i, one in answers for j, other in answers):
        return 'WRONG ANSWER'
    return None if all(any(item in h.items for h in s.hosts) for item in owed) else 'LAST COPY DISOWNED'


def check(flaw):
    stories = {State(tuple(Host(None, frozenset('x' * (i == holder)), NONE, False, True) for i in range(4)), NONE, False):
               [f'x is in the backup of {NAMES[holder]}'] for holder in range(4)}
    todo = deque(stories)
    while todo:
        s = todo.popleft()
        if found := fault(s, flaw):
            return found + ': ' + '; '.join(stories[s])
        for name, after in steps(s, flaw):
            if after not in stories and (flaw == 'keeps keys' or not after.formers):
                stories[after] = stories[s] + [name]
                todo.append(after)
    rebuilt = sum(all(h.voted and not h.founder for h in s.hosts[:3]) for s in stories)
    return f'no fault in all {len(stories):,} states ({rebuilt:,} with all three replicas rebuilt unaided)'


for flaw, name in FLAWS.items():
    print(f'{name}: {check(flaw)}', flush=True)
