//! The durations that more than one role must agree on.

use std::time::Duration;

/// How often a mount renews its session.
pub const RENEW_EVERY: Duration = Duration::from_millis(400);

/// How long after *sending* a renewal that succeeded a mount may trust what it has cached.
pub const WINDOW: Duration = Duration::from_secs(2);

/// What the council adds to a window for clocks that run at different rates.
pub const DRIFT_MARGIN: Duration = Duration::from_millis(100);

/// The silence after which the council expires a session.
pub const LEASE: Duration = Duration::from_secs(10);

/// Out of touch with the council for this long, a mount sends nothing more and a shard leader
/// takes no more changes.
pub const CUT_OFF: Duration = Duration::from_secs(8);

/// How long the council waits for a shard's word that it has fenced an expired session. By then the shard's leader
/// has heard of the expiry or is cut off.
pub const FENCE_WAIT: Duration = Duration::from_secs(9);

// It outlasts `CUT_OFF` by a slow clock, with time left to commit the last change that was taken.
const _: () = assert!(
    FENCE_WAIT.as_millis()
        >= CUT_OFF.as_millis() * (WINDOW.as_millis() + DRIFT_MARGIN.as_millis())
            / WINDOW.as_millis()
            + HOLD.as_millis()
);
// A leader that is cut off together with a mount delays that mount's expiry no further.
const _: () = assert!(FENCE_WAIT.as_millis() + RENEW_EVERY.as_millis() <= LEASE.as_millis());

/// How long a call waits for an unreachable cluster before it fails with `EIO`.
pub const PATIENCE: Duration = Duration::from_secs(15);

/// A server that cannot finish a request in this time says that it is still working, so that the
/// caller can tell a wait from a death.
pub const HOLD: Duration = Duration::from_millis(300);

/// A leader whose work waits this long for its turn is late: its mounts wait, and accuse nobody (docs/overload.md).
pub const LATE_FROM: Duration = Duration::from_millis(25);

/// A late leader drops a request that has waited this long for its turn.
pub const QUEUED_MAX: Duration = Duration::from_secs(6);

/// How long it holds a mount's request, in place of [`HOLD`].
pub const LATE_HOLD: Duration = HOLD.saturating_mul(5);

/// How long a mount waits for a late leader before it asks again.
pub const ASK_AGAIN_AFTER: Duration = Duration::from_secs(8);
// So every request that is served is still awaited, and asking again comes well before giving up.
const _: () = assert!(
    QUEUED_MAX.as_millis() + LATE_HOLD.as_millis() + HOLD.as_millis() < ASK_AGAIN_AFTER.as_millis()
        && ASK_AGAIN_AFTER.as_millis() < PATIENCE.as_millis()
);

/// How long a write token's holder may keep its session, and yet answer no recall by any route, before it loses the token.
pub const SEIZE_AFTER: Duration = Duration::from_secs(20);
// A holder that has stopped is fenced instead, even if the council has an election meanwhile.
const _: () = assert!(SEIZE_AFTER.as_secs() >= 2 * LEASE.as_secs());

/// An unlinked file goes once this long has passed without a keep-alive.
pub const ORPHAN_GRACE: Duration = Duration::from_secs(600);

/// How long a council leader that is asked to resign may stay on, for calls that wait for a window.
pub const RESIGN_DELAY_MAX: Duration = Duration::from_millis(3500);

/// How often a mount sends keep-alives for its open files.
pub const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(120);

/// How often a role shows its node's agent that its disk work is getting done.
pub const PULSE_EVERY: Duration = Duration::from_secs(1);

/// A disk that is merely slow gets something done in this time.
pub const STALL_MAX: Duration = Duration::from_secs(10);

/// How long a change of owner waits for other mounts, and a directory's move for a lock in their kernels.
pub const PUSH_LIMIT: Duration = Duration::from_secs(2);

/// How often a mount looks at the directories that its programs work in, for moves that nobody has pushed.
pub const SURVEY_EVERY: Duration = Duration::from_secs(10);

/// A store paces its scrub so that the rests in one pass add up to no more than this.
pub const SCRUB_PASS_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
/// A store dates its copies from the start of its last whole pass, which can be two passes ago.
pub const SCRUB_OVERDUE: Duration = SCRUB_PASS_MAX.saturating_mul(3);
