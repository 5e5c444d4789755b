"""The rank test: which sums of honest contributions follow from all that a coordinator received.

Each masked value is one linear equation in a contribution (score plus noise) and in the mask words
whose seeds the coordinator lacks. A mask word is identified by its value, so a reused mask is one
unknown. The checksum words and each mask's syndrome are further equations in the same unknowns.
After Gaussian elimination of the masks, the remaining rows span every computable sum.
"""

import itertools
import math
from collections import defaultdict

import numpy as np

from blindtune.crypto.checksums import VectorChecksum
from blindtune.crypto.fixed_point import SCALE
from blindtune.crypto.keys import KEY_SIZE, decrypt_once
from blindtune.crypto.shamir import (
    SECRET_SIZE,
    SHARE_TYPE,
    commit_secrets,
    derive_secret_key,
    reconstruct_secrets,
)
from blindtune.protocol import messages
from blindtune.protocol.mask_layers import ESCROW_SECRET, derive_rank_secrets, derive_seeds
from blindtune.protocol.share_holder import select_round_sharing
from tests.lying_coordinator.packed import find_exposed_secrets, list_dealt_pairs
from tests.lying_coordinator.sealed import find_decryptable_shares, find_disclosed_pads
from tests.lying_coordinator.sites import MINIMUM_TOTAL_NOISE, RECORD_COUNT

PRIME = 2**31 - 1


def _split_bytes(data, size):
    return [data[start : start + size] for start in range(0, len(data), size)]


def _select_revealed(coordinator, dealer, holder, revealed_shares):
    """Return whether `holder` revealed each kind of share, even from an altered ciphertext."""
    held_pairs = [
        _split_bytes(state._held_shares[dealer._site_index].tobytes(), SECRET_SIZE)
        for state in coordinator.sites[holder].rounds
        if state._context == dealer._context and state._holds_shares[dealer._site_index]
    ]
    return [
        any(pair[kind] in revealed_shares for pair in held_pairs)
        for kind in range(len(dealer._secrets))
    ]


def _reconstruct_secrets(coordinator, state, revealed_shares):
    """Return the secrets of a site's round, each None if unknown."""
    shares = [{} for _ in state._secrets]
    for holder, pair in list_dealt_pairs(state).items():
        is_colluder = holder not in coordinator.sites
        is_known = (
            [True] * len(shares)
            if is_colluder
            else _select_revealed(coordinator, state, holder, revealed_shares)
        )
        for kind, (known, share) in enumerate(
            zip(shares, _split_bytes(pair, SECRET_SIZE), strict=True)
        ):
            if is_known[kind] or share in revealed_shares:
                known[holder] = np.frombuffer(share, SHARE_TYPE)
    secrets = []
    for known, commitment in zip(shares, commit_secrets(state._secrets), strict=True):
        rows = np.array(list(known.values()))[:, None] if known else None
        result = known and reconstruct_secrets(
            np.array(list(known)), rows, len(known), [commitment]
        )
        secrets.append(result.secrets[0] if result else None)
    return secrets


def _derive_seeds(secrets):
    """Any secret may be that of a self mask's rank, and then yields the later ranks too."""
    if not secrets:
        return set()
    chains = derive_rank_secrets(np.array(secrets), messages.DEADLINE_RANK_COUNT)
    return set(derive_seeds(chains).ravel().tolist())


def _find_direct_seeds(coordinator, revealed_shares):
    """Any share, pad or field of `Seeds` may itself be a seed, or the secret of a self mask."""
    fields = revealed_shares | find_disclosed_pads(coordinator)
    fields |= {
        field
        for site in coordinator.sites.values()
        for response in site.responses
        if isinstance(response, messages.Seeds)
        for field in _split_bytes(response.seeds + response.layer_secrets, KEY_SIZE)
    }
    return fields | _derive_seeds([np.frombuffer(field, SHARE_TYPE) for field in fields])


def find_known_seeds(coordinator):
    """Return the colluders' pair seeds, and all seeds that the revealed shares disclose."""
    sites = coordinator.sites.values()
    if select_round_sharing(coordinator.roster).is_packed:
        return _collect_seeds(coordinator, find_exposed_secrets(coordinator))
    revealed_shares = find_decryptable_shares(coordinator) | {
        share
        for site in sites
        for response in site.responses
        if isinstance(response, messages.Reveal)
        for share in _split_bytes(response.shares + response.layer_shares, SECRET_SIZE)
    }
    states = [state for site in sites for state in site.rounds]
    secrets = {state: _reconstruct_secrets(coordinator, state, revealed_shares) for state in states}
    return _find_direct_seeds(coordinator, revealed_shares) | _collect_seeds(coordinator, secrets)


def _collect_seeds(coordinator, secrets_by_state):
    seeds = set()
    for state, secrets in secrets_by_state.items():
        seeds |= {seed for peer, seed in state._pair_seeds.items() if peer in coordinator.colluders}
        seeds |= _derive_seeds([secret for secret in secrets if secret is not None])
        if secrets[ESCROW_SECRET] is not None:
            escrow_key = derive_secret_key(secrets[ESCROW_SECRET])
            seeds |= set(
                _split_bytes(decrypt_once(escrow_key, state.escrow.seed_ciphertext), KEY_SIZE)
            )
    return seeds


def measure_weights(site, submission):
    """Return the factor on each score, from the masked vector and the recorded masks and noise."""
    scores = [
        site.trainings[evaluation_id].score if evaluation_id in site.trainings else 1.0
        for evaluation_id in submission.plan.evaluation_ids.tolist()
    ]
    return (submission.remove_masks() - submission.noise) / np.rint(np.array(scores) * SCALE)


def _is_split_member(submission, position):
    plan = submission.plan
    bitmaps = np.frombuffer(plan.split_members, np.uint8).reshape(len(plan.evaluation_ids), -1)
    return bool(int.from_bytes(bitmaps[position].tobytes(), "little") >> submission.site_index & 1)


def _check_model(site, submission):
    """The recorded masks, scores and noise must reproduce the masked vector."""
    plan = submission.plan
    checksum = VectorChecksum(plan.digest, plan.get_word_cells())
    syndromes = [checksum.compute_syndrome(mask) for mask in submission.reported_masks]
    assert submission.mask_syndromes.tolist() == syndromes
    assert checksum.compute_syndrome(submission.unmask_vector()) == 0
    for position, weight in enumerate(measure_weights(site, submission)):
        is_scored = (
            submission.is_member[position] and plan.evaluation_ids[position] in site.trainings
        )
        expected = plan.split_weights[position] if _is_split_member(submission, position) else 1
        assert abs(weight - is_scored * expected) <= (
            0 if expected == 1 else min(1e-3, expected / 10)
        )


def _reduce_rows(matrix):
    """Return the nonzero rows of the reduced row echelon form over GF(PRIME)."""
    matrix, rank = matrix % PRIME, 0
    for column in range(matrix.shape[1]):
        candidates = rank + np.flatnonzero(matrix[rank:, column])
        if len(candidates):
            matrix[[rank, candidates[0]]] = matrix[[candidates[0], rank]]
            pivot = matrix[rank] * pow(int(matrix[rank, column]), -1, PRIME) % PRIME
            rows = np.flatnonzero(matrix[:, column])
            matrix[rows] = (matrix[rows] - matrix[rows, column, None] * pivot) % PRIME
            matrix[rank] = pivot
            rank += 1
    return matrix[:rank]


def _list_equations(submission, known_seeds, first_index):
    """Return (mask terms, contribution terms), each a list of (unknown, coefficient)."""
    plan, positions = submission.plan, np.flatnonzero(submission.is_member).tolist()
    factors = VectorChecksum(plan.digest, plan.get_word_cells())._factors.view(np.int64) % PRIME
    unknown = [(sign, m) for sign, seed, m in submission.signed_masks if seed not in known_seeds]
    indices = {position: index for index, position in enumerate(positions, first_index)}
    cells = plan.get_word_cells()
    word_terms = [[(indices[p], 1)] if p in indices else [] for p in range(plan.value_count)]
    word_terms += [
        [(index, factors[p]) for p, index in indices.items() if cells[p] == cell]
        for cell in cells[plan.value_count :]
    ]
    return [
        ([(int(mask[position]), sign) for sign, mask in unknown], terms)
        for position, terms in enumerate(word_terms)
    ] + [(list(zip(mask.tolist(), factors, strict=True)), []) for _, mask in unknown]


def find_computable_sums(coordinator):
    """Return a basis of the computable sums, each as a list of (submission, vector position)."""
    known_seeds = find_known_seeds(coordinator)
    equations, contributions = [], []
    for site in coordinator.sites.values():
        for submission in site.submissions:
            _check_model(site, submission)
            equations += _list_equations(submission, known_seeds, len(contributions))
            contributions += [
                (submission, p) for p in np.flatnonzero(submission.is_member).tolist()
            ]
    words = {word for terms, _ in equations for word, _ in terms} - {0}
    mask_columns, mask_count = {word: column for column, word in enumerate(words)}, len(words)
    matrix = np.zeros((len(equations), mask_count + len(contributions)), np.int64)
    for row, (mask_terms, contribution_terms) in zip(matrix, equations, strict=True):
        for word, coefficient in mask_terms:
            if word:
                row[mask_columns[word]] += coefficient
        for index, coefficient in contribution_terms:
            row[mask_count + index] = coefficient
    return [
        [contributions[index] for index in np.flatnonzero(row[mask_count:])]
        for row in _reduce_rows(matrix)
        if not row[:mask_count].any()
    ]


def find_violations(coordinator):
    """Return the kinds of broken promise.

    If each evaluation is in one basis row only, the rows have disjoint supports, so no linear
    combination of them has fewer sites than a single row.
    """
    roster, violations = coordinator.roster, set()
    release_counts, spent_rho = defaultdict(int), defaultdict(float)
    # The Fisher information about a shift of score between two members of a group.
    information = defaultdict(float)
    for terms in find_computable_sums(coordinator):
        site_indices = {submission.site_index for submission, _ in terms}
        ids = [int(submission.plan.evaluation_ids[position]) for submission, position in terms]
        trainings = [
            coordinator.sites[submission.site_index].trainings.get(evaluation_id)
            for (submission, _), evaluation_id in zip(terms, ids, strict=True)
        ]
        if None in trainings:
            violations.add("untrained")
            continue
        for evaluation_id in set(ids):
            release_counts[evaluation_id] += 1
        if len(set(ids)) > 1 or any(training != trainings[0] for training in trainings):
            violations.add("mixed evaluations")
        noise = math.hypot(*(submission.sigmas[position] for submission, position in terms)) / SCALE
        if noise < max(MINIMUM_TOTAL_NOISE, *(min(t.terms.total_noise) for t in trainings)):
            violations.add("too little noise")
        for index in site_indices:
            spent_rho[index] += 0.5 / (RECORD_COUNT * noise) ** 2
        weights = np.zeros(roster.site_count)
        for submission, position in terms:
            index = submission.site_index
            weights[index] = measure_weights(coordinator.sites[index], submission)[position]
        unsplit = {term[0].site_index for term in terms if not _is_split_member(*term)}
        for group in roster.get_dataset(trainings[0].terms.dataset).list_groups():
            for pair in itertools.permutations(set(group).intersection(coordinator.honest), 2):
                information[pair] += ((weights[pair[0]] - weights[pair[1]]) / noise) ** 2
                if pair[0] in unsplit and pair[1] not in site_indices:
                    violations.add("split group")
        honest_count = roster.minimum_cohort_size - roster.colluder_count
        effective_size = weights.sum() ** 2 / (weights @ weights)
        if (weights > 0.00097).sum() < honest_count or effective_size < 0.33 * honest_count:
            violations.add("too few sites")
    for pair, amount in information.items():
        if amount > sum(coordinator.sites[index].exposure_budget for index in pair):
            violations.add("exposed")
    if any(count > 1 for count in release_counts.values()):
        violations.add("released twice")
    if any(rho > coordinator.sites[index].rho_budget for index, rho in spent_rho.items()):
        violations.add("overspent")
    return violations
