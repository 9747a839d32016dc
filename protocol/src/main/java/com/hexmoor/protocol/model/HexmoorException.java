package com.hexmoor.protocol.model;

/** The failure of a call. A submitted operation gets a {@link Result} instead. */
public final class HexmoorException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ResultCode code;
    private final String detail;

    public HexmoorException(ResultCode code, String detail) {
        super(detail);
        this.code = code;
        this.detail = detail;
    }

    public ResultCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return detail;
    }
}
