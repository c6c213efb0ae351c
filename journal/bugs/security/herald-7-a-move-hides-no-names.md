# herald-7: a move into a closed directory hides no earlier names from an audit

**Fixed.** Found by an outside tester (a model). No release has this feature.

**How it shows.** After `mv pub/proj vault/`, a user who may not enter `vault` is still shown `/pub/proj/codename`. They could have listed it at the time.

**Cause.** `is_visible` takes the present permissions of the former ancestors only.

**Fix.** A placement carries the directory's last setting whole, and not only its permissions. If any directory on an event's path has moved since, the leader walks the present path too, and the user must be able to take each new step of it.
A directory that has been removed counts where it last was. If the present path is no longer on record, the reader is told of a gap.

The first guess was that this needs a second cache. It does not: a placement for any time gives the last setting. Events below directories that have not moved cost nothing more.

**Test.** *sim* `cluster`: `feed::a_move_into_a_closed_directory_hides_the_earlier_names_below_it`.
