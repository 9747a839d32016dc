package com.hexmoor.protocol.frame;

/** The first byte of every frame between a client and a gateway. */
public final class FrameType {
    /** Client to gateway, first on a connection: a {@link Hello}. Other frames may follow without waiting. */
    public static final int HELLO = 1;

    /** Gateway to client: a {@link Welcome}. */
    public static final int WELCOME = 2;

    /** Client to gateway; see {@link SubmitFrame}. */
    public static final int SUBMIT = 3;

    /** Gateway to client; see {@link ResultFrame}. */
    public static final int RESULTS = 4;

    /** Client to gateway: a {@link RequestFrame}. */
    public static final int REQUEST = 5;

    /** Gateway to client: a {@link ReplyFrame}. */
    public static final int REPLY = 6;

    /**
     * Gateway to client, last on a connection: a {@link Reply.Failure} body. It says nothing about the operations in
     * flight, unless it comes instead of WELCOME; then the gateway has discarded every frame.
     */
    public static final int GOODBYE = 7;

    /** Client to gateway, with no body. The gateway answers with PONG. */
    public static final int PING = 8;

    public static final int PONG = 9;

    /**
     * Client to gateway, with no body: clears the fences of a connection whose {@link Hello} has fencesRefusals. The
     * gateway sends every earlier refusal and then RESUMED, and the client sends no operation in between.
     */
    public static final int RESUME = 10;

    public static final int RESUMED = 11;

    /**
     * A history mark, on a connection whose {@link Hello} has tracksHistory. From the gateway, it covers the results and replies that follow. From
     * the client, it is the highest mark of its earlier connections: if the cluster has lost that, every later call gets HISTORY_LOST.
     */
    public static final int HISTORY_MARK = 12;

    private FrameType() {}
}
