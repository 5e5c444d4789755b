"""Why a leader excludes a site's session from all further rounds."""

import enum

from blindtune.protocol.codec import RemoteProtocolError

EXCLUSION_REMEDY = "check its hardware, and restart its agent"


class SessionRejectedError(RemoteProtocolError):
    """An excluded session has connected. The message fits the 123 bytes of a close frame."""


class SiteFault(enum.Enum):
    """The values are stored in the log."""

    INVALID_SUBMISSIONS = "invalid_submissions"
    WRONG_SELF_MASK = "wrong_self_mask"
    INVALID_ESCROW = "invalid_escrow"
    DISPUTES = "disputes"

    @property
    def reason(self) -> str:
        """The predicate of a sentence about the site."""
        return f"is excluded: {_CAUSES[self]}"


_CAUSES = {
    SiteFault.INVALID_SUBMISSIONS: "its masked values failed their checksum repeatedly",
    SiteFault.WRONG_SELF_MASK: "its self mask did not match its shared secret",
    SiteFault.INVALID_ESCROW: "its shares or its escrowed seeds were invalid",
    SiteFault.DISPUTES: "its masks or shares contradicted several other sites'",
}
