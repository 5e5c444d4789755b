"""Session keys, the session table, and the pair keys that a site derives from it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from blindtune.crypto.keys import IdentityKey, SessionKey, compute_digest, verify_signature
from blindtune.crypto.pair_keys import PairKey, PairKeys
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.frozen_encoding import encode_sessions
from blindtune.protocol.messages import Session
from blindtune.protocol.roster import Roster


def _compute_session_statement(roster: Roster, site_index: int, public_key: bytes) -> bytes:
    return compute_digest(b"blindtune session", roster.digest, b"%d" % site_index, public_key)


def verify_session(roster: Roster, site_index: int, session: Session) -> None:
    """Raise `RemoteProtocolError` unless the active site at `site_index` signed `session`."""
    site = roster.sites[site_index]
    statement = _compute_session_statement(roster, site_index, session.public_key)
    is_active = roster.active_mask[site_index]
    if not (is_active and verify_signature(site.identity_key, session.signature, statement)):
        raise RemoteProtocolError(f"the session of site {site_index} has an invalid signature")


def compute_table_digest(roster: Roster, sessions: Sequence[Session | None]) -> bytes:
    """Return the digest of a session table, which also covers the roster."""
    return compute_digest(b"blindtune session table", roster.digest, encode_sessions(sessions))


@dataclass(frozen=True)
class SessionTable:
    """One site's view of a session table: a pair key for each peer, by site index."""

    digest: bytes
    pair_keys: PairKeys


class SiteSession:
    """The session of one site process. It agrees on a key once with each session of a peer."""

    def __init__(
        self,
        roster: Roster,
        site_index: int,
        identity_key: IdentityKey,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self._roster = roster
        self._site_index = site_index
        self._key = SessionKey(random_bytes)
        statement = _compute_session_statement(roster, site_index, self._key.public_key)
        self.session = Session(self._key.public_key, identity_key.sign(statement))
        self._peers: dict[int, tuple[Session, PairKey | None]] = {}

    def load_table(self, sessions: Sequence[Session | None]) -> SessionTable:
        """Verify a session table and derive its pair keys."""
        if len(sessions) != self._roster.site_count or sessions[self._site_index] != self.session:
            raise RemoteProtocolError("the session table does not list this site's session")
        pair_keys = {
            peer: self._get_pair_key(peer, session)
            for peer, session in enumerate(sessions)
            if session is not None and peer != self._site_index
        }
        return SessionTable(
            compute_table_digest(self._roster, sessions),
            PairKeys(self._site_index, {peer: key for peer, key in pair_keys.items() if key}),
        )

    def _get_pair_key(self, peer: int, session: Session) -> PairKey | None:
        """Return None for a key of low order, which leaves only that peer out of rounds."""
        if peer not in self._peers or self._peers[peer][0] != session:
            verify_session(self._roster, peer, session)
            try:
                key = self._key.derive_pair_key(session.public_key)
                self._peers[peer] = session, PairKey(key, self._site_index, peer)
            except ValueError:
                self._peers[peer] = session, None
        return self._peers[peer][1]
