# Joining with a token, and no second protocol

**Problem.** A new machine has nothing but a line pasted by the admin. From that it must get a node number and a certificate,
and be sure that they come from the right cluster.

**Options.** None was measured; the question was how much code would face strangers.

- Every daemon accepts unauthenticated connections for enrolment, and tokens are kept in the council's log. Then `join` works
  at any time through any node. But every node needs the authority's key or a route to it, and the one port takes requests
  from anybody, for ever, for something that is done a few times a year.
- A separate server, with the token made of a password and the server's fingerprint. That needs a custom certificate
  verifier and framing of its own.
- **The token is the seed of a throw-away authority. Chosen.** Both ends derive the same Ed25519 key from it, issue themselves
  certificates, and talk over the transport that nodes use. It took one new function in `baton-os`. The desk is the
  `init` or `invite` command itself, so a token expires with that process, and daemons never talk to strangers.

**What it costs.** Someone has to keep `invite` running while machines join. The authority lives on one machine, and has to
be backed up by hand. Two holders of one token could pose as the desk to each other.

**Founding.** All founders must start from the same list, so `init` answers nobody until the last has applied. A joiner
starts its node only after the desk has recorded that it is installed, and the desk never gives that place out again.
Otherwise a second `join` could found a fresh disk under a number that had already voted (I8).

**Wrong guesses.**

- We took it that the council's refusal kept a removed node out. Its certificate could still administer and read chunks, so
  the transport now refuses removed numbers too.
- We took it that checking a connection's role against the certificate was enough to keep workstations in their place. The
  first long run of `tests/hostile` (seed 3) showed that mounts took recalls from anyone. A forged one with a huge term
  made a mount refuse every later answer from that shard. `Rpc::restrict` closed it. Four more seeds of 1,500 rounds each
  found nothing else.
- A local cluster's commands used node 0's certificate, which stopped working once node 0 could be removed. They now have
  their own.
