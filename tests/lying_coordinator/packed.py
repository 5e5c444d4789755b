"""Which round secrets a coordinator can search for, if their shares are packed.

A share or a pad of 2 bytes is identified by its position as well as its value. A secret counts as
known once the shares disclose any of its bits. Its threshold is measured from the dealt shares.
"""

from collections import Counter

import numpy as np

from blindtune.crypto.keys import decrypt_once
from blindtune.crypto.shamir import SECRET_WIDTH, SHARE_TYPE, derive_secret_key, interpolate_secrets
from blindtune.protocol import messages, site_round
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.sealed_shares import derive_pads


def list_dealt_pairs(state):
    """Return, by holder, its joined shares of all secrets. Every ciphertext counts as sent."""
    index, site_count = state._site_index, state._roster.site_count
    ciphertexts = np.frombuffer(state._ciphertexts.tobytes(), state._held_shares.dtype)
    pairs = {index: state._held_shares[index].tobytes()}
    for holder in state._peers.tolist():
        row = (holder - index) % site_count - (site_count - len(ciphertexts))
        pairs[holder] = (
            state._apply_keystreams(ciphertexts[[row]], np.array([holder]), is_outgoing=True)
            if row >= 0
            else state._derive_shares(np.array([holder]), is_outgoing=True)
        ).tobytes()
    return pairs


def _split_by_participant(state, data):
    indices = np.flatnonzero(state.cohorts.participants).tolist()
    rows = np.frombuffer(bytes(data), np.uint8).reshape(len(indices), -1)
    return {index: row.tobytes() for index, row in zip(indices, rows, strict=True)}


def _list_survivors(state):
    return np.flatnonzero(decode_bitmap(state.commit.survivors, state._roster.site_count)).tolist()


def _split_layers(state, data):
    survivors = _list_survivors(state)
    layers = np.frombuffer(data, "V2").reshape(-1, len(survivors)).tolist()
    return [dict(zip(survivors, layer, strict=True)) for layer in layers]


def _identify_shares(state, shares):
    """Return the (dealer, kind) of `shares` by dealer. Values of 2 bytes also match by chance.

    If most survivors' are of one kind, the field is a plaintext: a survivor's share is of that
    kind if it matches it, and of every matching kind otherwise. Other fields are ciphertexts.
    """
    held = {i: np.frombuffer(state._held_shares[i].tobytes(), "V2").tolist() for i in shares}
    matches = [(i, kind) for i in shares for kind, item in enumerate(held[i]) if item == shares[i]]
    survivors = shares.keys() & _list_survivors(state)
    counts = Counter(kind for i, kind in matches if i in survivors)
    kinds = {kind for kind, count in counts.items() if 2 * count > len(survivors)}
    identified = {i for i, kind in matches if kind in kinds} & survivors if kinds else survivors
    return [(i, kind) for i, kind in matches if kind in kinds or i not in identified]


def _apply_pad(row, pad):
    return bytes(left ^ right for left, right in zip(row, pad, strict=False))


def _measure_sharing(shares, is_secret):
    """Return the secret, and how many of `shares` are independent of it, or (None, infinity)."""
    rows = np.array([np.frombuffer(share, SHARE_TYPE) for share in shares.values()])[:, None]
    for count in range(1, len(rows) + 1):
        (secret,) = interpolate_secrets(np.array(list(shares)[:count]), rows[:count])
        if is_secret(secret):
            return secret, count - SECRET_WIDTH // rows.shape[2]
    return None, np.inf


def _select_disclosed(coordinator, state, incoming_pads, field_name):
    """Return the participants whose pad for `state` is known, at least in part."""
    pads, index = _split_by_participant(state, incoming_pads.tobytes()), state._site_index
    return {index, *coordinator.colluders} | {
        peer
        for peer in pads.keys() & coordinator.sites.keys()
        for other in coordinator.sites[peer].rounds
        if hasattr(message := getattr(other, field_name), "pads")
        and _split_by_participant(other, message.pads).get(index, b"")[:2] == pads[peer][:2]
    }


def decrypt_sealed_shares(coordinator, state):
    """Return the plaintext of the site's `SealedShares`, if the coordinator has bits of its key."""
    if (message := state._sealed_shares) is None:
        return None
    statement = site_round.compute_confirmation_statement(state.commit)
    pads = derive_pads(state.table, state._site_index, state.cohorts.participants, statement)
    disclosed = _select_disclosed(coordinator, state, pads.incoming, "_sealed_shares")
    rows = _split_by_participant(state, message.key_shares)
    pads_by_peer = _split_by_participant(state, pads.incoming.tobytes())
    key_shares = {peer: _apply_pad(row, pads_by_peer[peer]) for peer, row in rows.items()}

    def decrypt(secret):
        return decrypt_once(derive_secret_key(secret), message.ciphertext)

    for shares, known in ((key_shares, disclosed), (rows, rows.keys())):
        secret, privacy_threshold = _measure_sharing(shares, decrypt)
        if len(known & shares.keys()) > privacy_threshold:
            return decrypt(secret)
    return None


def _list_disclosed_shares(coordinator, state):
    """Return the (dealer, holder, kind) that the holder's responses disclose."""
    fields = []
    for response in coordinator.sites[state._site_index].responses if state.reveal else []:
        if isinstance(response, messages.Reveal) and response.round_id == state.round_id:
            fields.append(_split_by_participant(state, response.shares))
            fields += _split_layers(state, response.layer_shares)
    if plaintext := decrypt_sealed_shares(coordinator, state):
        size = 2 * state.cohorts.participants.sum()
        sealed = _split_by_participant(state, plaintext[:size])
        incoming = state._submission_pads.incoming
        pads = _split_by_participant(state, incoming.tobytes())
        disclosed = _select_disclosed(coordinator, state, incoming, "submission") & sealed.keys()
        fields += [sealed, {i: _apply_pad(sealed[i], pads[i]) for i in disclosed}]
        fields += _split_layers(state, plaintext[size : -2 * SECRET_WIDTH])
    pairs = (pair for shares in fields for pair in _identify_shares(state, shares))
    return [(dealer, state._site_index, kind) for dealer, kind in pairs]


def find_exposed_secrets(coordinator):
    """Return each site round's secrets, each None if it is unknown."""
    states = [state for site in coordinator.sites.values() for state in site.rounds]
    disclosed = {item for state in states for item in _list_disclosed_shares(coordinator, state)}
    secrets = {}
    for state in states:
        pairs, secrets[state] = list_dealt_pairs(state), []
        plaintext = decrypt_sealed_shares(coordinator, state) or b""
        for kind, secret in enumerate(state._secrets):
            shares = {holder: pair[2 * kind : 2 * kind + 2] for holder, pair in pairs.items()}
            _, privacy_threshold = _measure_sharing(shares, lambda row, s=secret: (row == s).all())
            known_count = sum(
                holder in coordinator.colluders or (state._site_index, holder, kind) in disclosed
                for holder in shares
            )
            is_known = known_count > privacy_threshold or plaintext.endswith(secret.tobytes())
            is_known |= any(
                secret.tobytes() in response.seeds + response.layer_secrets
                for response in coordinator.sites[state._site_index].responses
                if isinstance(response, messages.Seeds)
            )
            secrets[state].append(secret if is_known else None)
    return secrets
