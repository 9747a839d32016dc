package com.hexmoor.server.gateway.approval;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.server.cluster.tokens.Token;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Creates and authenticates opaque approvals.
 *
 * <pre>
 * approval: unpadded base64url of: varint key id, varint approver's token id, terms, tag
 * tag:      the first 16 bytes of HMAC-SHA-256 of the preceding bytes, the approver's token hash and the terms' ledger codes
 * </pre>
 *
 * The tag covers the hash and the codes, because a restore can reassign a token id or a ledger index.
 */
public final class ApprovalCodec {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int TAG_BYTES = 16;
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    /** A decoded approval, which {@link #isAuthentic} has yet to check. bytes ends with the tag. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Approval(long keyId, long tokenId, Terms terms, byte[] bytes) {}

    private final ByteWriter context = new ByteWriter();
    private @Nullable Mac mac;
    private String macKey = "";

    public String encodeApproval(Token key, Token approver, Terms terms, List<String> ledgerCodes) {
        var out = new ByteWriter().writeVarint(key.id()).writeVarint(approver.id());
        terms.encode(out);
        byte[] tag = computeTag(key, approver, terms, ledgerCodes, out.getArray(), out.getLength());
        return BASE64.encodeToString(out.writeBytes(tag, 0, TAG_BYTES).toByteArray());
    }

    /** Returns null if text is malformed. */
    static @Nullable Approval decodeApproval(byte[] text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            var in = new ByteReader(bytes);
            var approval = new Approval(in.readVarint(), in.readVarint(), Terms.decode(in), bytes);
            // The decoder ignores padding and the unused bits of the last character.
            return in.getRemaining() == TAG_BYTES && Arrays.equals(BASE64.encode(bytes), text) ? approval : null;
        } catch (IllegalArgumentException | MalformedDataException _) {
            return null;
        }
    }

    boolean isAuthentic(Approval approval, Token key, Token approver, List<String> ledgerCodes) {
        int tagOffset = approval.bytes.length - TAG_BYTES;
        return MessageDigest.isEqual(
                computeTag(key, approver, approval.terms, ledgerCodes, approval.bytes, tagOffset),
                Arrays.copyOfRange(approval.bytes, tagOffset, approval.bytes.length));
    }

    private byte[] computeTag(
            Token key, Token approver, Terms terms, List<String> ledgerCodes, byte[] bytes, int length) {
        context.clear().writeString(approver.hash());
        terms.legs().forEach(leg -> addLedgerCode(leg.ledger(), ledgerCodes));
        terms.conditions().forEach(condition -> addLedgerCode(condition.ledger(), ledgerCodes));
        Mac keyedMac = getOrCreateMac(key);
        keyedMac.update(bytes, 0, length);
        keyedMac.update(context.getArray(), 0, context.getLength());
        return Arrays.copyOf(keyedMac.doFinal(), TAG_BYTES);
    }

    private void addLedgerCode(int ledger, List<String> ledgerCodes) {
        context.writeString(ledger < ledgerCodes.size() ? ledgerCodes.get(ledger) : "");
    }

    private Mac getOrCreateMac(Token key) {
        if (mac == null || !macKey.equals(key.hash())) {
            try {
                mac = Mac.getInstance(ALGORITHM);
                mac.init(new SecretKeySpec(HexFormat.of().parseHex(key.hash()), ALGORITHM));
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
            }
            macKey = key.hash();
        }
        return mac;
    }
}
