"""Which kits can complete a TLS handshake with which, in memory."""

import shutil
import ssl
from contextlib import suppress
from datetime import timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.verification import PolicyBuilder, Store

from blindtune.deployment import certificates, changes
from blindtune.deployment.addresses import parse_replica_address
from blindtune.deployment.authority import load_authority
from blindtune.deployment.kits import load_replica_kit, load_site_kit, load_user_kit
from blindtune.deployment.provisioning import provision_consortium


def complete_handshake(client_context, server_context, host="localhost"):
    """Return the client's certificate as the server sees it."""
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(downstream, upstream, server_hostname=host)
    server = server_context.wrap_bio(upstream, downstream, server_side=True)
    for endpoint in (client, server):
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    client.do_handshake()
    server.do_handshake()
    assert server.version() == "TLSv1.3"
    return server.getpeercert(binary_form=True)


def create_peer_context(kit, protocol):
    context = ssl.SSLContext(protocol)
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.load_verify_locations(kit.ca_path)
    context.load_cert_chain(kit.certificate_path, kit.key_path)
    return context


def authenticate_site(site_context, replica):
    return replica.authenticate_site(
        complete_handshake(site_context, replica.create_site_ssl_context())
    )


def load_replica(consortium, name="replica-1"):
    return load_replica_kit(consortium.replica_kit_directories[name])


def create_site_context(consortium, index=0):
    return load_site_kit(consortium.site_kit_directories[index]).create_ssl_context()


def test_each_site_authenticates_as_its_index(consortium):
    replica = load_replica(consortium)
    indices = [authenticate_site(create_site_context(consortium, i), replica) for i in range(6)]
    assert indices == list(range(6))


@pytest.mark.parametrize(
    ("text", "host"), [("127.0.0.1", "127.0.0.1"), ("[::1]:9000", "::1"), ("db_1.lab", "db_1.lab")]
)
def test_replica_certificate_names_only_its_host(tmp_path, text, host):
    address = parse_replica_address("replica-1", text)
    consortium = provision_consortium(tmp_path, ["a", "b"], [address])
    server_context = load_replica(consortium).create_site_ssl_context()
    assert complete_handshake(create_site_context(consortium), server_context, host)
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        complete_handshake(create_site_context(consortium), server_context, "replica-1")


def test_replica_certificate_meets_the_web_pki_profile(consortium):
    directory = consortium.replica_kit_directories["replica-1"]
    ca = certificates.load_certificate(directory / "ca.pem")
    leaf = certificates.load_certificate(directory / "certificate.pem")
    verifier = PolicyBuilder().store(Store([ca])).build_server_verifier(x509.DNSName("localhost"))
    assert verifier.verify(leaf, []) == [leaf, ca]
    assert leaf.not_valid_after_utc - leaf.not_valid_before_utc < timedelta(days=398)


def test_user_reaches_the_api_but_not_the_site_port(consortium):
    replica = load_replica(consortium)
    context = load_user_kit(consortium.user_kit_directories["researcher"]).create_ssl_context()
    assert complete_handshake(context, replica.create_api_ssl_context()) is None
    with pytest.raises(ssl.SSLError, match="PEER_DID_NOT_RETURN_A_CERTIFICATE"):
        complete_handshake(context, replica.create_site_ssl_context())


def test_tls_1_2_is_refused(consortium):
    context = create_site_context(consortium)
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ssl.SSLError, match="UNSUPPORTED_PROTOCOL"):
        complete_handshake(context, load_replica(consortium).create_site_ssl_context())


def test_site_certificate_cannot_serve(consortium):
    directory = consortium.site_kit_directories[1]
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(directory / "certificate.pem", directory / "identity.key")
    client_context = create_site_context(consortium)
    client_context.check_hostname = False
    with pytest.raises(ssl.SSLCertVerificationError, match="purpose"):
        complete_handshake(client_context, server_context)


def test_peer_ca_accepts_replicas_only(consortium):
    first, second = load_replica(consortium), load_replica(consortium, "replica-2")
    server_context = create_peer_context(first, ssl.PROTOCOL_TLS_SERVER)
    assert complete_handshake(create_peer_context(second, ssl.PROTOCOL_TLS_CLIENT), server_context)
    directory = consortium.site_kit_directories[0]
    site_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    site_context.load_verify_locations(first.ca_path)
    site_context.load_cert_chain(directory / "certificate.pem", directory / "identity.key")
    with pytest.raises(ssl.SSLCertVerificationError):
        complete_handshake(site_context, server_context)


def test_site_of_another_consortium_is_refused(consortium, tmp_path, replicas):
    other = provision_consortium(tmp_path / "other", ["a", "b"], replicas)
    context = create_site_context(other)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with pytest.raises(ssl.SSLCertVerificationError):
        authenticate_site(context, load_replica(consortium))


def test_certificate_for_a_key_outside_the_roster_is_refused(consortium):
    ca = load_authority(consortium.directory).ca.decode_authority()
    key = Ed25519PrivateKey.generate().public_key().public_bytes_raw()
    certificate = ca.issue_site_certificate(0, key).public_bytes(Encoding.DER)
    assert load_replica(consortium).authenticate_site(certificate) is None


def test_revoked_site_is_refused_despite_its_valid_certificate(consortium):
    context = create_site_context(consortium, 2)
    changes.change_membership(consortium.directory, revoked_names=["c"])
    replica = load_replica(consortium)
    assert authenticate_site(context, replica) is None
    assert authenticate_site(create_site_context(consortium, 3), replica) == 3


def test_renewal_replaces_expired_certificates(tmp_path, replicas, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "CERTIFICATE_VALIDITY", timedelta(hours=-1))
        consortium = provision_consortium(tmp_path, ["a", "b"], replicas)
    expired_context = create_site_context(consortium)
    with pytest.raises(ssl.SSLCertVerificationError, match="expired"):
        authenticate_site(expired_context, load_replica(consortium))
    changes.renew_certificates(tmp_path)
    assert authenticate_site(create_site_context(consortium), load_replica(consortium)) == 0
    with pytest.raises(ssl.SSLCertVerificationError, match="expired"):
        authenticate_site(expired_context, load_replica(consortium))
    assert load_replica(consortium).roster == consortium.roster


def test_renewed_and_previous_kits_interoperate(consortium, tmp_path):
    previous_site = create_site_context(consortium)
    previous_replica = load_replica_kit(
        shutil.copytree(consortium.replica_kit_directories["replica-2"], tmp_path / "previous")
    )
    changes.renew_certificates(consortium.directory)
    assert authenticate_site(previous_site, load_replica(consortium)) == 0
    assert authenticate_site(create_site_context(consortium), previous_replica) == 0
    assert complete_handshake(
        create_peer_context(previous_replica, ssl.PROTOCOL_TLS_CLIENT),
        create_peer_context(load_replica(consortium), ssl.PROTOCOL_TLS_SERVER),
    )


def test_replacement_revokes_every_earlier_credential_of_the_replica(consortium, tmp_path):
    directory = consortium.replica_kit_directories["replica-2"]
    original = load_replica_kit(shutil.copytree(directory, tmp_path / "original"))
    changes.renew_certificates(consortium.directory)
    renewed = load_replica_kit(shutil.copytree(directory, tmp_path / "renewed"))
    changes.replace_replica(consortium.directory, "replica-2")

    site_context = create_site_context(consortium)
    assert authenticate_site(site_context, load_replica(consortium, "replica-2")) == 0
    peer_context = create_peer_context(load_replica(consortium), ssl.PROTOCOL_TLS_SERVER)
    for replaced in (original, renewed):
        with pytest.raises(ssl.SSLCertVerificationError, match="revoked"):
            authenticate_site(site_context, replaced)
        replaced_context = create_peer_context(replaced, ssl.PROTOCOL_TLS_CLIENT)
        replaced_context.check_hostname, replaced_context.verify_mode = False, ssl.CERT_NONE
        with pytest.raises(ssl.SSLCertVerificationError):
            complete_handshake(replaced_context, peer_context)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a replica can move to any host under the same CA"
)
def test_the_ca_that_a_browser_imports_vouches_for_no_other_host():
    certificate = certificates.create_certificate_authority("replicas").certificate
    assert any(isinstance(item.value, x509.NameConstraints) for item in certificate.extensions)
