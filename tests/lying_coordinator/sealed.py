"""What a coordinator can decrypt of the `SealedShares` that it received."""

import numpy as np

from blindtune.crypto.keys import decrypt_once
from blindtune.crypto.shamir import SECRET_SIZE, SHARE_TYPE, derive_secret_key, interpolate_secrets
from blindtune.protocol import messages, site_round
from blindtune.protocol.sealed_shares import derive_pads


def _split_rows(data):
    return np.frombuffer(data, np.uint8).reshape(-1, SECRET_SIZE)


def _decrypt_message(message, peers, key_rows):
    secret = interpolate_secrets(peers, key_rows.view(SHARE_TYPE)[:, None])[0]
    return decrypt_once(derive_secret_key(secret), message.ciphertext)


def find_disclosed_pads(coordinator):
    return {bytes(SECRET_SIZE)} | {
        row.tobytes()
        for site in coordinator.sites.values()
        for response in site.responses
        if isinstance(response, messages.Submit | messages.SealedShares)
        for row in _split_rows(response.pads)
    }


def find_decryptable_shares(coordinator):
    """A pad is identified by its value, so one that serves two statements is known for both.

    Every ciphertext is also tried without its pad, in case a site applied none. The result includes
    the last row of each plaintext, which is the sender's own secret.
    """
    sites, disclosed_pads = coordinator.sites.values(), find_disclosed_pads(coordinator)

    def select_known(pads, peers):
        is_disclosed = [pad.tobytes() in disclosed_pads for pad in pads]
        return np.isin(peers, coordinator.colluders) | is_disclosed

    shares = set()
    for state in (state for site in sites for state in site.rounds if state._sealed_shares):
        message, participants = state._sealed_shares, state.cohorts.participants
        peers, key_rows = np.flatnonzero(participants), _split_rows(message.key_shares)
        statement = site_round.compute_confirmation_statement(state.commit)
        pads = derive_pads(state.table, state._site_index, participants, statement).incoming
        is_known = select_known(pads, peers)
        plaintext = _decrypt_message(message, peers[is_known], (key_rows ^ pads)[is_known])
        if plaintext := plaintext or _decrypt_message(message, peers, key_rows):
            rows, pads = _split_rows(plaintext), state._submission_pads.incoming
            decrypted = (rows[: len(pads)] ^ pads)[select_known(pads, peers)]
            shares |= {row.tobytes() for row in (*rows, *decrypted)}
    return shares
